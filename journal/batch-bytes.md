# Fewer bytes in batches and acks

**Problem.** Hosts fill their links while half of their cores idle. The sizes here are calculated, at n = 31. No run on hosts has measured them.

| Field of a 1 KB transfer's shard record | Before | After | Change |
|---|---|---|---|
| Terminal | 32 | 3 | Its row in the ledger, for peers that have committed that row |
| Signature, mean over the peers | 64 | 32 | Whole for 13 verifiers, and an erasure-coded shard for the others |
| Reference of 32 hexadecimal digits, and date | 49 | 20 | Binary, and relative to the creation time |
| Flags, time, accounts, amount, digest, shard and path | 211 | 211 | |
| Total | 356 | 266 | |

An ack and its delivery tag took 48 bytes for each peer, and a tagged ack takes 11. The model finds a forged commit if a tag's key is absent or outlasts a repair.

| Rejected | Reason |
|---|---|
| Signatures only at the verifiers, without a code | A quorum of archives may include no correct verifier. |
| Verifiers check the top of the terminals' trees for everyone | It saves 3 bytes, since the others then need the root. |
| One digest for all acks of a message | One late or forked lane would hold back the acks of every lane. |
| Spare verifiers that have the signatures start in two stages | With ten false verifiers, p99 was 323 ms against a limit of 280, in the mempool's test cluster. Only thin forms wait so. |

## A regression that was none

The first simulation had a peak p99 of 807 ms instead of 518, with a view change. Its peak ended with the crash of ten members, and a request counts for the phase in which it is due.
So the peak's p99 was that of the requests in flight at the crash, and depended on whether the leader was among the ten. With `standard-frames.toml`, 150,000/s for 5 s,
one seed, and the leader among the ten in both runs:

| ms | Before (f853731) | After |
|---|---|---|
| p99 in the peak's first four seconds | 578, 483, 438, 451 | 492, 440, 412, 444 |
| In its last second, before the crash | 889 | 971 |
| p50 of the peak | 338 | 319 |
| p50; p99 with ten down | 598; 795 | 586; 791 |

The crash probably costs thin forms one fetch of the signatures, since it takes about four of a lane's verifiers. Without these changes, ten failures raised `proposal` from 25 to 134 ms and `commit` from 90 to 176.
Withdrawn optimism affected about a tenth of the samples, so it is not the main cause.

## On hosts, the first version saved nothing

31 six-core hosts, one run each of f09f054 and 68e8b59b. These are the mean host's bytes for each executed transfer.

| | 60,000/s: f09f054 | 68e8b59b | Saturated: f09f054 | 68e8b59b |
|---|---|---|---|---|
| Own batches | 362 | 330 | 335 | **354** |
| Full forms that were fetched | 0 | 0 | 0 | **14** |
| Acks | 57 | 16 | 10 | 4 |
| Payees' remittances | 21 | 33 | 9 | 30 |

At 60,000/s no form was thin. At saturation they were, but the verifiers' acks came later than a spare verifier waits. By the code, each such member then fetched its whole shard form again to get
57 bytes a transfer, or the full form once the batch had executed. It now asks for the signatures alone, and first waits for the median lane's queueing delay too.

## When CPU time is scarce

Members verified everything until the batch interval exceeded 20 ms. Simulated two-core hosts at 63,000/s then alternated between the two modes, and the leader's one verifier thread stayed saturated.
`small-hosts.toml`, `fixed:zyzzyva:coded`, 50 ms, 3 s, with a signature at 12 µs:

| Rule | p99; the worst bank's, ms |
|---|---|
| The batch interval alone | 639; 1,311 |
| Always thin forms | 778; 1,466 |
| A leader skips verifications while they queue | 729; 950 |
| Scarce from 45% of the cores until 30% | 399; 1,679 |
| Both of these | 438; 518 |
| **The leader's rule, and scarce from the load at which verifications have queued** (two seeds) | 430, 424; 453, 444 |

The last keeps 45,000/s at 322 ms, which a threshold of the utilisation would probably have made scarce too. The target of 340 is missed. A leader that waits for acks costs a message delay, and among 13 verifiers
the eleventh ack usually comes from one of the slow disks.

## After the fixes

With the fetch of signatures (31e0de90), saturated hosts sent 271 bytes of own batches, 0.1 of full forms, 0.2 of signatures and 5.5 of acks for each transfer. That is one run, on other hosts than the first.

Two more faults appeared. A fetched form had another delivery tag than the thin form in flight, so the send window let both through; that fix's own gain was not isolated.
And an owner could name the row of a tentative enrolment, which the simulator found in one of 200 seeds at n = 7.
