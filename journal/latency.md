# Latency below capacity

**Problem.** At 60,000/s with 1,450-byte packets, p99 was 178, 330 and 688 ms at round trips of 5, 50 and 200 ms, and 1,204 ms when 2%
loss began. At 600/s and 5 ms, p50 was 43 ms.

**Method.** 31 six-core virtual hosts unless stated, with emulated delay, 40,000 terminals and `fixed:zyzzyva:partial`. Two sets of
hosts differ by more than most changes. So a temporary build switched variants every 2 to 5 s within one run, in shuffled order. A
figure is in ms and covers 1.2 to 2 s. Compare only within a table.

## The floor

A C program sends only the protocol's messages: one thread, raw UDP, a 4 KiB sync before each broadcast, and no cryptography, acks or
execution. At 600/s and 5 ms, on the same hosts as the product:

| | p50 |
|---|---|
| An echo between a terminal and a replica, with no emulated delay | 2.4 to 3.8 |
| The bare messages, with a block every 5, 9.5 and 14 ms | 38, 35, 35 |
| The same at 9.5 ms without any sync | 30 |
| Wulan, with full replication | 45, 46 |

So this message pattern cannot reach 30 ms on these hosts, whose packets pass a user-space tunnel. Wulan adds 11 ms to it. With all 31 replicas
on one 32-core machine, which has no tunnel and used tmpfs, p50 was 28, 30, 31, 37, 48 and 56 ms. The last three runs lost much CPU time to other tenants.

At 60,000/s the largest bank would need 211 MB/s for its own lane, and a host sends 115. So over 1% of the requests are forwarded,
and p99 has five one-way delays if all 31 votes arrive promptly, and otherwise six. A proposal's hop with 2.6 ms of emulated delay takes 4 to 6 ms
to a host that has its CPU time, and 8 to 10 ms to one that loses a tenth of it. A third of the hosts or more were of the second kind.

## The leader as a holder, and holders without lag

Below 120 ms the leader held only its share of the lanes, and so waited for the other holders' acks. That was the missing delay.
`partial-replication.md` had compared separate runs, and found no gain. Terminals used datagrams here.

| | 5 ms: p50; p99 | 50 ms: p50; p99 | Proposal + vote at 5 ms |
|---|---|---|---|
| Before | 94, 92; 146, 157 | 232, 234; 317, 348 | 24 + 4 |
| Holders by lag alone | 91, 96; 145, 155 | | 24 + 4 |
| The leader holds every lane, alone | 94, 84; 147, 132 | 207, 206; 285, 289 | 9 + 13 |
| Both, and forward targets by lag | 88, 83; 125, 128 | 201, 193; 252, 281 | 10 + 9 |

The choice of holders pays only with a holding leader, because each vote then waits for the slowest of 31 lanes.
Choosing forward targets by the same lag saved under 1 ms and made the senders herd, so it was removed.

At 150,000/s, 50 ms and 8,900 bytes, p50 was 305 and 295 with holders by lag, 317 and 301 without, and 311 and 270 with a holding leader.
The limit of 100 MB/s stays, because with 1,450-byte packets the leader's ingress is full just above it.

## Terminals over TCP

With TCP as the terminals' default, p99 at 5 ms was 190 to 224 on other hosts. Nine in ten of the slowest requests were the largest bank's,
whose tunnel thread was 86% busy and dropped packets. Ten replicas at 44,000/s give that bank the same load:

| Its port redirects above | p99 at 5 ms |
|---|---|
| 64,000 packets/s | 135, 138 |
| 35,000 | 99, 177 |
| 35,000, and it holds no other lane | 110, 96 |
| 22,000 | 129, 145 |

The third row is now the default on short links. At 200 ms, where a redirect costs 100 ms more than a forward, the limit stays.

## The onset of loss

| At 200 ms | p99 without loss | First 2 s of 2% loss: p50; p99 | Packets/s sent without loss |
|---|---|---|---|
| Parity once loss is measured | 782, 745 | 848, 844; 1,343, 1,384 | 33,000 |
| Preventive parity, now the default | 1,073, 729 | 578, 602; 950, 807 | 38,000 |
| The same with trailing parity every 5 ms and intervals of 12 ms | 1,012, 913 | 684, 614; 1,581, 1,212 | 42,000 |

Two samples cannot tell whether the extra packets lengthen the tail without loss.

## One run of the defaults

The default policy at 4d08057, with TCP terminals and phases of 8 to 10 s. Every request was saved. The first two phases end 0.3 s before the
next step of the round trip.

| | 5 ms | 50 ms | 200 ms | 2% loss, from its start | 5% loss |
|---|---|---|---|---|---|
| p50 / p99 | 101 / 169 | 216 / 301 | 623 / 934 | 709 / 1,294 | 696 / 938 |

Two hosts lost up to half of their CPU time, one of them with 5% of the terminals. Most of the slowest requests passed through those
two, and at 200 ms the commit took 165 ms instead of 130, since the fast path needs their votes. The trace also showed two faults, and a test a third:

| Fault | Correction |
|---|---|
| At 5% loss the leader received every lane, but the proposal stage took 104 ms. By the code, it waits for acks once its own links are 62% busy, which holding every lane causes. | It also goes by the holders that the headers name |
| After its owner's stall, a lane's batches waited 500 to 900 ms for a proposal, and still took requests | Owner and forwarders avoid a lane without optimism |
| Noisy lags could replace several holders at once. A new holder acks one delay late, and there are two spares. | One replacement for each holder timeout |

These are not measured on separate hosts. On one machine at 16,000/s, 200 ms and 2% loss, p99 was 2,327, 1,221 and 934 ms before, and
856, 877 and 737 after. Other tenants took more CPU time from the first three runs, so that proves little.

## A jump of the round trip

Until the estimate follows a jump, holders and optimistic tips time out, and their penalties lasted for seconds. The mempool now clears those
penalties after a jump, and hedges nothing while a quorum is silent. The simulator does not show the fault, so no test covers it.

| Three jumps from 5 to 200 ms, in one run each on the same hosts | p99 of the next 6 s | Worst bank |
|---|---|---|
| ae43f0a | 1,597, 2,212, 1,139 | 2,556, 2,671, 1,221 |
| With this change alone | 1,139, 1,237, 1,130 | 1,221, 1,540, 1,409 |

## What gained nothing

Threads wait for a CPU about half as long as they run, although the hosts are only 55% busy: the guest's scheduler tends to wake a thread on its
waker's core. I expected that to be the largest cause. Each wait is only about 0.1 ms.

| Variant, at 60,000/s and 5 ms | p50 |
|---|---|
| None | 88, 83 |
| The core, link and log threads on their own cores, with scheduler slices of 0.1 ms | 85, 83 |
| The core thread spins for 1 ms before it sleeps, which costs 0.35 cores | 81, 83 |
| Acks every 1 ms instead of 4 | 89, 89 |
| 70% more packets before small messages wait | 89, 81 |
| Links poll every 0.1 ms; no coalescing on a lagging host | 82, 85; 84, 84 |
| Batches every 6 ms; batches and blocks every 14 ms | 89, 87; 87, 89 |
| Two more holders | 88, 84 |
| A second verifier from 32 signatures on | 84, 84 |
| The leader lets an uncertified tip age by 7 ms | 91, 86 |

On other hosts, the link settings, the second verifier, proposing before the leader's own sync and lazy syncs of compact batches together gave
106, 106 and 100, against 106, 102 and 101. At 600/s, waiting 5 ms for the fast path added 3 ms.
