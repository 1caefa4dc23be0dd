# The new data path on 31 hosts

## The question

Release 0.6.0 refused 21% of market close with ten replicas killed, and 39% of the usual load with ten silent liars, while cores were idle.
One machine cannot carry those rates for 31 replicas. Do votes on availability and the executor's own thread end the refusals at full size,
and which resource gives out next?

## Method

31 replica hosts and 14 load hosts had six cores with AVX-512 IFMA each, a virtual disk and an MTU of 1,500. Every packet passed a user-space tunnel. Delay and loss were emulated,
and `--retention-s` was 20. **Each figure is one run** of a release build, and all used the same hosts. These were faster than those that refused 21% with 0.6.0.
Commit abb8ffe0 has votes on availability, announcements, the executor's thread, the record store and linked segments. Commit bd6c99c6 adds, among others, the budget for stalls and grouped datagrams.
Neither is the release, and no change was timed alone.

## Results

Pairs are p50 / p99 in ms.

| | 0.6.0 | abb8ffe0 | bd6c99c6 |
|---|---|---|---|
| `production-close.toml`: the peak | 385 / 709 | 352 / 713 | |
| Ten killed | 1,663 / infinite; 59,457 refused | 1,262 / 2,474; **none refused** | |
| They return | 1,090 / infinite; 648,759 refused | 1,262 / infinite; 75,091 refused | |
| Ten mute members | | 287 / 477 | |
| `ten-silent.toml`: `attack` | 573 / 1,524 | 247 / 754 | 340 / 913 |
| Its phase `silent` | 10,420 / infinite; 995,717 refused | 387 / 1,081; **none refused** | 557 / 5,341; **9,969 refused**; correct banks' p99 1,516 |
| Its view changes | 35 | 2 | 2 |
| `acks-to-leader.toml`: `silent` | | 1,245 / infinite; 116,686 refused | 680 / 6,357; 12,426 refused; correct banks' p99 2,064 |
| `host-steps.toml`: 600/s at 5 ms | 33 / 91 | | 33 / 50 |
| 60,000/s at 5 ms; at 50 ms | 75 / 146; 185 / 295 | | 72 / 150; 183 / 295 |
| 150,000/s; 180,000/s | 375 / 635; 856 / 2,130 | | 348 / 651; 541 / 1,065 |
| Saved of 210,000, 250,000 and 280,000/s | 184,026; 182,242; 185,223 | | **147,853; 166,778; 173,649** |
| All in bundles, 50 ms: 60,000/s; 150,000/s | | | 152 / 214; 216 / 362 |
| 210,000/s; 280,000/s | | | 274 / 481; 549 / 1,368 |
| Saved of 375,000/s | | | 270,302 |

From 280,000/s on, the load hosts sent late (p99 481 ms, and then 5.8 s), so the limit with bundles may be the lab's.

Three history checks failed:

- Both runs of `host-steps.toml` reported `RealTimeOrder`, and nothing else. The clocks had been set 40 minutes earlier. Afterwards four load hosts were 100 ms off, and the check tolerates 50.
- In the experiment with priorities below, the slowest host had not caught up when the run ended, 29 s after its restart was due. Its segments had lagged by 1 GB of log before the kill,
  and its main thread then used 71 s of CPU time before the replica ran. That time is not traced.

## Where the time goes, at abb8ffe0

| | 60,000/s, 50 ms | 150,000/s | Ten killed | They return | Ten silent, 60,000/s |
|---|---|---|---|---|---|
| The limit: three or four hops and the terminal's round trip, ms | 85 | 85 | 110 | 110 | 115 |
| p50 / p99 | 184 / 344 | 352 / 713 | 1,262 / 2,474 | 1,262 / infinite | 387 / 1,081 |
| Banks' p99: half; 90%; the last | 185; 276; 393 | 631; 725; 774 | 2,261; 2,441; 3,146 | 2,589; 4,489; infinite | 1,049; 1,114; 1,171 |
| **Mean stages, ms** | | | | | |
| The terminal to admission | 12 | 30 | 64 | 148 | 15 |
| Forward, seal and sync | 30 | 27 | 114 | 323 | 25 |
| To the leader, its proposal, to the voter and its vote | 74 | 157 | 398 | 432 | 120 |
| Commit | 54 | 110 | 532 | 307 | 222 |
| Execution to the receipt | 24 | 51 | 194 | 208 | 44 |
| **The median host's six cores** | | | | | |
| The orderer: running; waiting for a core | 0.45; 0.31 | 0.39; 0.46 | 0.26; 0.45 | 0.29; 0.51 | 0.52; 0.37 |
| The executor | 0.22 | 0.43 | 0.39 | 0.42 | 0.22 |
| Signatures | 0.81 | 0.83 | 0.85 | 0.63 | 0.56 |
| Links and client port | 0.86 | 1.06 | 0.90 | 0.95 | 0.92 |
| All of the replica (0.6.0) | 2.72 (2.57) | 3.36 (3.09) | 3.44 | 3.45 | 2.80 |
| The tunnel and the kernel | 1.26 | 1.47 | 1.38 | 1.40 | 1.35 |
| Idle | 1.72 | 1.01 | 1.03 | 0.94 | 1.64 |
| Sent; written to disk, MB/s | 37; 44 | 75; 102 | 57; 142 | 71; 152 | 43; 75 |

At 60,000/s the last banks were the two largest and the one on the slowest host. At the peak there is no long tail. With ten members missing, every quorum waits for the slowest of the others.

## What stands in the way

- **The hosts' CPU time, not one thread.** At the peak five of six cores are busy, and every thread on a vote's path waits for a core about as long as it runs. The replica takes 6 to 9% more CPU time than 0.6.0,
  and saves 6 to 20% less in an overload. Bundles remove work, and nearly halve the p99 at 150,000/s. The split alone did not.
- **Fixed cost.** The orderer and the links take nearly as much at 60,000/s as at 150,000/s, so their cost follows ticks and blocks.
- **Returning members.** They still vote only after they have caught up, and the largest banks are refused meanwhile.
- **Liars' own lanes.** Their terminals stay for 10 s, and cause the remaining refusals. [The defence](ten-liars.md) of bd6c99c6 also costs correct banks more than that of abb8ffe0 against plain withholders.

## What failed

- **Priorities.** One run alternated four settings every 8 s, at 150,000/s and then with ten killed at 130,000/s: the default; a niceness of 7 more for signatures, jobs, the executor and segments;
  a scheduler slice of 0.3 ms for the orderer, links, log and port; and both. The orderer's wait for a core fell only from 0.45 to 0.39. At the peak p50 was 362 and 446, 369 and 459, 408 and 389, and 418 and 428,
  so the drift exceeded every difference. With ten killed, the learner's switches did too.
- **A build without any LTO.** The first run used [such a build](build-times.md), which refused 13% of the peak. That looked like a regression of the redesign until a release build repeated the run.
