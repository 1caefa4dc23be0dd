# An adversary for the simulator

## Problem

200,000 clean seeds had missed four ways to stop or slow the ledger, which a reading of the code found. The Byzantine replicas
were wrappers around a correct one, and its pacer ran before their hook. The faulty set never moved. Liveness was one limit of 60 s.

## Options

| Option | Result |
|---|---|
| More hooks in the replica, such as "ignore the pacer" | Not built. The protocol itself stops after a closing cut and proposes once in a poll, so each attack would need its own hook, in the code under test. |
| Replay the four known schedules with random parameters | Not built. It could find nothing new. |
| Take over the leader's view outside the replica | Chosen. The process's first proposal gives the epoch, view and slot. The adversary signs all later ones, and the process follows by fetching them. |

The stable stage ends as soon as every bank has had three fast requests in a row, after a sampled minimum of 1 to 10 s. A fixed
long stage would have spent most of a sweep on healthy clusters.

## Does it find the known faults?

Each fix was reverted alone on a2a9660, and seeds ran from 0 with `--adversary`. Only failures of the fault's kind that the
unreverted build passes are counted. No parameter of the sampling was changed after the first of these runs.

| Reverted | n | Seeds to the first failure | Failures | Reported as |
|---|---|---|---|---|
| 1. A void commit restarts a tip's age | 4 | 69 | 16 in 2,000 | A stall, or a request that does not settle |
| 2. No pacing at voters, complaints expire by epoch, a deposed leader leads on | 4 | 102 | 7 in 2,000 | Latency that stays high |
| 3. A skipped view is charged to the next proposer | 4 | 63 | 14 in 2,000 | A correct member barred by an alarm |
| 4. Votes for vouched batches, and acks that outlive a rejoin | 7 | 15 | 3 in 1,500 | No correct replica holds a committed batch |

Fault 4 needs a Byzantine owner beside a wiped acker, so f = 2. Fault 1 showed although voters enforced pacing: a paced leader
can still cover the lanes in void slots.

## What else it found

| Finding | Cause |
|---|---|
| A lane, or the cluster, stalls for good after a rejoin | Retracting an ack cleared a missing batch's timer but not its attempt count, so no later need started a fetch. This came with the fix of fault 4. |
| Forwarded requests vanish at one target, which stays trusted | It showed its batch to the forwarder alone. Its ack and the forwarder's own made f + 1. |
| A leader delays one lane by 300 ms without limit | Fresh tips in void slots counted as timely proposals. |
| Correct leaders are barred on a stable network | Several causes: the delay of the previous epoch charged to the next leader, and replicas that a Byzantine voter keeps behind. After the first fixes it was the only failure left: 11 of 8,000 seeds with the stable stage in the whole sample. In all 11 a member treats the correct replicas unequally, as a twin or by selective delivery. So that stage is not in the default sample yet. |
| Wrong clocks at a cluster's first block stop it | There is no earlier time to compare with. It is documented, and jumps are sampled only after that block. |

## Wrong guesses

- **One settlement bound.** Most early failures were terminals that waited out a learned timeout of up to 4 s at a silent Byzantine
  replica, after a partition had made them suspect their own. That is the SDK's design. Adding it to every bound would have hidden
  a slow cluster, so half of the requests name the own replica and get the tighter bound.
- **A fork that was none.** A repaired member stayed marked as faulty in the epoch in which it rejoined. With the next compromise
  that made f + 1, and two real votes counted as a fast commit.
- **Two epochs of grace for accusations.** A complaint counts for 2 s more, and a lost view is barred up to two epochs later. A
  longer grace for all would cost time in every run, so only members that were suspected before the recovery are excused.
- **Egress caps anywhere.** 0.3 Mbit/s is below the idle traffic of seven replicas. As the link of the start-up or of the healed
  network it stalls any system.
- **Suspensions always.** The first invalid signature closes the link, which halved the mutants that a directed test delivered.
  Half of the sampled runs skip suspensions, and so does that test.
