# The simulator: what it checks, and whether it can fail

## Problem

A run that ends without a fork says little. An unsafe view change forks the ledger only if one replica happens to see the
first commit and another the second, and a missing sync only matters if a crash falls into half a millisecond.

## Choices

- **Check at the cause.** Each message is compared with the sender's disk as it leaves, so a missing sync needs no crash.
- **Check what is chosen, not only what is committed.** The simulator counts the correct replicas' votes on the wire and adds
  any that the faulty ones could have signed. That is the invariant of the safety proofs.
- **Hit a block by running twice.** The decision block depends on ledger time, so no trigger can know it in advance. A
  fault-free run gives its proposal's time and leader, and a second run is identical up to that tick.
- **A scenario's links are reliable, a drawn run's are not.** The first predicts latency, and the second checks that progress
  never depends on one message.

## Deliberate bugs

Each was applied alone, and drawn seeds at n = 4 ran from 0 until one failed. The first column of numbers is for the simulator
before the changes listed under the table. None survives.

| Bug | Seeds at first | Seeds after | Found as |
|---|---|---|---|
| The published Zyzzyva rule: any lock beats newer fast-path votes | survived 1,000 | 842 | two chosen cuts |
| A quorum one too small | 28 | | two chosen cuts |
| A vote sent before its sync | 1 | | an intact disk lacks a statement |
| A reply before commit: speculative cuts execute as final | 2 | | fork |
| Void slots execute after the closing cut | 1 | | void slot |
| A header signed before its sync | 1 | | sync order |
| A batch with an invalid client signature is acked | 17 | | invalid signature executed |
| HotStuff-2 ignores its lock | survived 1,000 | 759 | two chosen cuts |
| HotStuff-2 commits without consecutive views | survived 1,000 | 20 | executed without the certificates |
| Speculation is not rolled back | 2 | | fork |
| A view change ignores locks | 3 | | two chosen cuts |
| A view change ignores fast-path votes | 4 | | two chosen cuts |
| A lock is not logged | 1 | | an intact disk lacks a statement |
| An ack sent before its sync | survived 1,000 | 1 | sync order |
| The client accepts f signatures | 7 | | invalid receipt |
| A cut may omit overdue tips (see below) | 751 | | stall |
| Entering a view is not logged | 2 | | conflicting proposals |
| Voters do not check the forced cut | 18 | | two chosen cuts |
| A snapshot signed before its certificates are durable (see below) | survived 1,000 | 1 | sync order |
| Votes for unavailable batches | 53 | | stall |

I had expected random faults to find all of these. The five survivors needed: chosen blocks for HotStuff-2, liars that fork its
chain and that deny their votes in view changes, storms that also drop f view reports, and two more checks of the sync order.

## Bugs found in the product

| Seed | Cause | Fix |
|---|---|---|
| 308 (n = 4) | The censorship timer restarts with each instance, and a leader can end its epoch sooner than that expires. It left out one lane for 216 epochs. | Voters refuse a cut that omits a tip which was overdue when the instance began. Carrying the timer over would not do: the leader can propose all of an epoch's slots before a view change completes, and those are then forced. |
| 59814 (n = 4) | Only one replica saw a tip certified before its owner was wiped, and refused every cut without it. The acks that would have certified it elsewhere were neither the lowest nor the highest, so nobody repeated them. | A stalled lane's acks are all repeated in turn. |
| 920 (n = 31, all liars), which ran for over ten minutes | Liars' acks fill each lane's table of missing batches, and the search for late batches read every table whenever one fetch was due: 74% of all CPU time. | It reads an index of the vouched batches. The traces of 24 seeds are unchanged, and this one passes in four minutes. Listing the due fetches of one lane still reads its whole table. |
| 954 (n = 4) | A replica signed a snapshot before it held its blocks' certificates. Its peers skipped those blocks by installing the snapshot, so nobody could certify them again, and the signer stayed at height 4. | A snapshot is signed once those certificates are durable. |
| 3810 (n = 4) | A peer that answers no transfer got a share of every snapshot's chunks again after each back-off. Recovery took 39 s. | Such a peer is the last resort. |
| 39; 6641, 8154, 18006, 22942 (n = 4) | Two of seven replicas executed a block and evicted its batches after the retention time. Catch-up serves only certified blocks, and the certificate needed a third replica, which lacked a batch. The cluster stalled for good. | Batches stay servable until their block is certified, and execution pauses at 256 uncertified blocks to bound them. |
| 6748 (n = 7) | Two liars and one correct replica certified a block, and only the liars held the certificates of its ancestors. Every view change started above that checkpoint, so the slots were never decided again, and the liars served nothing. This is a hole in using an f + 1 certificate as the checkpoint. | A stalled replica asks for the checkpoint's uncertified ancestors, and the hash chain proves their cuts. Signing a header only after its parent's certificate would also work, but would allow one block for each message delay. |
| 1734, 16839 (n = 4) | With a round trip of 300 ms, fetching a snapshot took longer than the snapshot interval of 200 ms. After each installation a newer snapshot was on offer, and its fetch suspended the download of blocks. The replica stayed 20 to 30 blocks behind indefinitely. | After one snapshot, a gap of up to 3 s is closed with blocks. The default interval of 15 s already had a threshold of 7.5 s, so it is unaffected. |
| 73 (n = 31, all liars) | A replica had one request for outlines in flight, so each of ten silent liars stopped its download for a timeout of 1.6 s or more. Some correct replica was always behind. | After two round trips and 100 ms, another peer is asked too, up to four at once. The run ends after 300 blocks. Only cancelling requests to peers that had timed out before took 1,228. |
| 40772 (n = 4), the only failure in 190,000 seeds on separate machines | A replica with a slow disk counted its own unsynced vote towards a fast commit, executed three blocks, and lost power. The votes were never sent, and a view change chose another cut. Nothing of those blocks had been signed, but an ack could have relied on them. | A committed cut executes only once the own votes for it are durable. This adds at most one sync. |

Seeds 415 and 547 were faults of the lab: the progress check ended before a replica had exported its newest block, and a liar
overflowed. Seed 40772 first looked like a false alarm, since nothing had been signed, and its invariant was relaxed to durable
blocks. But acks depend on the executed prefix, so the product was fixed instead, and the strict invariant is back.
A seed's run changes with the code and with the drawing, so each product bug also has a directed test or an invariant.

## Speed

The aim was 20 to 50 ms for a seed at n = 4, and it takes 70 ms on a busy machine: 20,000 events at 3.5 µs. The profile is flat
(allocation 9%, copies 6%, SHA-256 4%, then nothing above 2.2%), so only shorter runs would gain much, and they would see fewer
view changes. At n = 31 a flooding seed takes minutes, because every flood message reaches 30 replicas for the whole run.

## The sweep at 6ad88cc

| Sweep at 6ad88cc | Seeds | Failures | Slowest recovery | Slowest request on a stable network |
|---|---|---|---|---|
| `--replicas 4` | `0..100016` | 21 | 44.7 s | 8.4 s |
| `--replicas 7` | `0..100016` | 23 | 47.6 s | 9.5 s |
| `--replicas 31 --all-byzantine` | `0..1034` | 0 | 24.6 s | 4.9 s |

None reports a fork. In 19 a replica never regains a payload, in 6 submissions stay open, in 11 one bank stays slow, in 7 a correct leader is
barred, and in one a repaired replica is charged with a batch that its thief signed.

## The sweep at 580feac

100,000 seeds each ran from 1204000000 at n = 4 and from 1207000000 at n = 7, and 1,000 from 1231000000 at n = 31 with `--all-byzantine`.
The last fifth of each ran at 4cb8127. Further fixes followed. Three seeds failed at 580feac:

| Seed | Failure | State |
|---|---|---|
| 1204010972 | A correct rejection of a key replacement | [The check is corrected](bugs/k15-inactive-keys.md). |
| 1204070926 | A correct member was barred as slow | [B193](bugs/b193-correct-leader-barred.md), fixed since |
| 1207076642 | An ack of a batch that no replica had verified, after a repair | [B199](bugs/b199-repaired-process-keeps-its-faults.md), an error in the simulator, fixed since |

## The model, the sampled ranges and the checks in detail

These are the details behind [the manual](../docs/simulator.md), as of release 0.5.0.

### Model

| Part | Model |
|---|---|
| Time | Ticks of 250 µs (up to 2 ms in sampled runs). A replica takes at most one poll in a tick. |
| Links | Reliable and unordered, with the scenario's delay, jitter and egress cap. A lost packet costs a retransmission only as often as the real link's redundancy fails. A crash drops the messages that still wait for the egress cap. |
| Encoding | Receivers get what the production decoder makes of a message's bytes. Of votes, proposals, acks, heartbeats and the other messages that every block repeats, one in 13 is encoded. |
| Admission | A request of a bank that the replica refuses gets `Busy` without a verification, and costs no CPU time. |
| CPU | Four cores. An event costs 2 µs, a packet 5 µs, an executed request 7 µs and a signature 12 µs. Work queues for the core thread and the verifiers. |
| Disk | The storage crate on a [simulated file system](../docs/simulator.md#disks-and-archives). A sync of the log takes about 0.5 ms. |
| Signatures | One hash, which still binds the key and the digest. The node's code rejects invalid batches and forwards, and suspends their sender. |
| Terminals | The SDK's `Terminal`, with the delay to each replica and two round trips for a new connection. The node's `PortMonitor` redirects terminals and declines hedges. Sampled runs also have low port rates and false notices. |

With `--hardware`, p99 is mostly lower than on real hosts, most of all for `leaderless`: [the comparison](simulator-calibration.md).
The CPU costs approximate [measured totals](../docs/performance.md), so they exercise the behaviour under saturation but predict no
capacity. Sockets, threads and the archive process do not run here: their crates' tests and `wulan lab run` cover them.

### Sampled runs

A seed samples 4, 5 or 7 replicas, a policy, epochs of 20 to 500 ms, snapshot intervals from 200 ms, limits that a light load
reaches, and 0.5 to 7 s of:

| Who | What |
|---|---|
| Up to f replicas | In 40% of the runs, the adversary. Otherwise any mix of the [Byzantine faults](../docs/simulator.md#byzantine-faults); Twins (one identity on two machines, with changing partitions); wiped, rolled-back or damaged disks; a crash for good |
| Any number | Crashes in the poll of a write, power loss (also of all), pauses, isolation, clock skew of up to 3 s, clock jumps of up to a year, slow hosts, slow and full disks |
| The operators | In half of the runs, one to three [changes of keys or addresses](../docs/keys.md), of one bank or several, in turn or at once. A rotation installs the new keys once f + 1 other members confirm it, on the same or an empty data directory. A Byzantine member's keys count as stolen: it restarts with the new ones at once, and must be correct from then on. |
| An incident | In 60% of the runs with changes, at the start of one, and in 30% of the others: some replicas miss votes and catch-up data for up to 600 ms. Then up to f members crash for good, and others restart. |
| The network | Round trips of 1 to 300 ms with jitter of up to three times that, up to 15% of messages lost for good, duplicates, stragglers, egress caps, one-way partitions of all traffic or of one message class, and storms that force one slot through many views |

Half of the runs skip suspensions, so that more invalid messages reach the replicas. In the others, the network counts as
stable only once a repaired member's suspensions have ended, after 16 s at most.

### Disks and archives

Each machine runs the real log, recovery, snapshots, sealing, scrub and pruning on a `SimulatedFileSystem`, which keeps no more than a real
one must. A planned power loss drops every unsynced change. Any other crash ends only the process, or returns each unsynced sector, file length and
directory entry to an earlier state, independently of the others. So writes are torn and reordered, and names vanish or return.

A seed samples a retention of 1 to 4 s or none, with or without archives, segments of 1 s, log files from 8 KiB, a scrub every 1 or 2 s, and
[markers](../docs/backup.md#detecting-an-old-copy). Any number of members may crash between two steps of a storage operation, fail a sync, run out of
space or descriptors, or lose their archive for a time or for good. Up to f also suffer read errors, flipped bits, zeroed and unreadable sectors,
and truncated and deleted files, or attest to archives that they lack. A process that stops for such a fault restarts after 100 ms, on an empty
directory if the old one cannot be opened. An archive copies each sealed segment that the production verifier accepts, and serves it to its replica.

The checks compare the files with a model of what each replica was told is durable. They read copies, so they reveal no damage to the replica.

- **Nothing above the watermark is lost.** An intact disk recovers every synced record, and never loses a block or a share. The correct
  members can decode every payload, except one that was lost while more than f members were Byzantine or rebuilding.
- **Every correct member stores its required form.** A run ends only when each one's files would yield all its blocks and shares after a power loss,
  its closed segments are sealed, and its pruned ones are deleted.
- **Nothing is pruned early.** A pruned block is older than the retention. Unless archives are waived, the members that have archived it and the faulty ones form a quorum.
- **A reported margin is true.** When a member first reports itself healthy after a loss, or after the scrub that follows a damage, its disk is read in full.
  A missing block that its store knows of must lower its own margin within 3 s, and on a healed network that of every member.

Threads are not interleaved inside a storage operation, and the archives themselves are never damaged. The tests of `storage` and `archive` cover both.

### The adversary

It sees every message and holds the keys of the members that it controls. A seed samples each part independently.

| Part | Choices |
|---|---|
| Faulty set | Steps that compromise the next leader or a random member, wipe a disk, or repair a controlled member. A repair replaces its keys, and [the thief](#the-thief) keeps the old ones; or it replaces the disk, and the adversary gives up the keys. At most f are faulty at a time: a repaired member [counts](../docs/guarantees.md#when-a-repaired-member-stops-counting) until it is ready and every correct replica has certified its repair. In half of the runs it also counts until it has rebuilt its payloads; the others may lose payloads, and must repair all that remain. A compromise may wait until the network is stable. |
| Proposal timing | From all at once to 40 block intervals apart, up to 384 slots ahead, with the first of a group sent last; or no proposal in some or all views |
| Epoch ends | A closing cut on time, always or never, and up to 8 more slots that will be void |
| Tips | With 1, f + 1 or a quorum of acks. Those of one, f or all lanes are up to 500 ms old or left out. Void slots have their own choice. |
| Support | All controlled members ack each proposed tip and vote for each cut, unchecked |
| Leaderless rounds | For some or all rounds, or only after a decision: headers that are late, withheld or forked for 1 to all correct replicas, name no tips or missing batches, run ahead, or misstate their progress. Votes in view 0 are withheld, or echo each replica's own. |
| Delivery | Rules that delay or drop a class of messages between two groups, such as "batches of controlled lanes, to all but the next target". Until the healing they also apply between correct members. |
| Mutation | Up to two of the Byzantine faults, on whichever members it controls |
| Terminals | Replays on many connections, two bodies under one id, creation times at the edges of the window, extreme times and nonces, foreign and unknown accounts, reused references, extreme dates, list declarations and imported verdicts |
| Admin keys | Opening, freezing, enrolling and revoking, for the own bank and for others; proposals with repeated approvals, or with a true quorum, that issue, withdraw or pin a protocol |

### The thief

It holds the stolen keys. In half of the runs it also holds those of every Byzantine member, and every retired key. It sends with a key wherever
a link accepts it, also across partitions, and signs with a retired key only for replicas that know of the retirement.

| Part | Behaviour |
|---|---|
| Kinds | It forges every variant of the peer, mempool, consensus and transfer messages. The matches in `simulation/thief/` are exhaustive, so a new variant does not compile without a forgery. A run uses a random quarter to all of the kinds, since some get their sender ignored. |
| Times | Messages name the present, up to 48 epochs, heights and incarnations ahead, or a time that no run reaches. All kinds go out when it gets a key, and between a replica's execution of a key change and the certificate. |
| Values | The empty cut, batches with an unsigned transfer, and headers of such cuts. Each depends only on its position, so the statements of successive faulty members add up. A new key repeats what earlier ones sent ahead of time. |
| Answers | It answers fetches, handshakes and transfer requests before the member's process does. Certificates have the signatures of all its keys of their epoch. |
| Lanes | In half of the runs it writes its members' lanes: valid batches whose full form only 1 or f correct replicas get, evidence that retired keys have signed, and the forged batches that earlier keys have acked. |

### Checks

| When | Property |
|---|---|
| Every block | All replicas execute one chain. No slot past an epoch's end executes, each block has its epoch's protocol, no id executes twice, and every executed signature is valid. |
| Every vote | A cut is *chosen* once the correct replicas' votes, with any that the faulty ones could add, would commit it. No other cut is then chosen or executed in that slot, even if nobody saw the commit. |
| Every message of a correct replica | It conflicts with no earlier vote or batch, across restarts, unless it relays a batch that was sent in its name while it was faulty. It acks no coded batch without its shard. No batch, ack, header signature or snapshot signature precedes its sync, and no intact disk lacks a statement that was sent. |
| Every encoding | A correct replica's message decodes. Its batches and replies, and the entries of every block, decode to equal values. |
| Every 50 ms | A correct replica's disk holds every batch of the next chosen cut, and correct disks hold k shards of each coded one |
| Always | No replica panics or stops, every change of keys or addresses was requested, no terminal accepts an invalid receipt, and no correct member is suspended or has evidence ordered against it |
| After the last phase | The correct replicas and the links heal, while Byzantine members may go on. Within 60 s every submission ends, every correct replica is ready and saves a new request, every correct lane advances and a whole epoch passes. Lookups agree with the chain. |
| Every 100 ms of a sampled run | A terminal asks a replica for a statement's summary, and sometimes the banks close a day. A signed one equals the summary that the chain yields from the genesis. |
| Then, on a stable network | The [bounds](../docs/simulator.md#bounds-on-a-stable-network) hold, and no correct leader is barred for an alarm or a lost view |
| At the end | The history passes the same checker as a real run |

## Sweeps of release 0.5.0

Of 15,500 seeds from 900,000 on at 6a9eab24, one failed. In seed 909263, the run ended in a tick whose remaining events delivered a receipt, two virtual milliseconds after one replica had certified its block.
The checker took the others' lag for a loss. A run now ends at the event that finishes it, and `receipt-in-the-last-tick.json` keeps that plan.
