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
