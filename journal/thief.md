# A thief that acts ahead of time

## Problem

200,000 seeds missed five faults that one review found. Three need a statement of a member that has since been repaired, and two need
several faults within a few hundred milliseconds. The simulated thief sent three kinds of message, for the present only. The faulty set
never moved by a key change, and the operator kept every disk and made one change at a time.

## Options

| Option | Result |
|---|---|
| Move the epochs and positions of observed messages, and sign them again | Not built. It covers only the kinds that a run happens to send. |
| Forge each variant, in exhaustive matches over the enums' discriminants | Chosen. The compiler demanded forgeries for the two `Headers` variants that were added meanwhile. |
| Random digests | Not built. The statements of two keys would never agree, so every forged value is a function of its position. |
| More disruptions at independent times | Not built. One *incident* ties a partition, f permanent crashes and a restart to the submission of a change. |

## Does it find the known faults?

Each fix was reverted alone, on the code that first had coded replication. Seeds ran from 0 at n = 4. Each listed seed passes without the revert.

| Reverted | First failing seed | Reported as |
|---|---|---|
| Buffered messages outlive their author, and `Decided` exists | 49 | A request does not settle after a repair and the next compromise |
| An ack may claim a later incarnation | 27 | The ack of a batch that no replica has verified |
| Catch-up trusts retired keys | 293 | The executed header differs from the certified one |
| A holder refuses the full form of a certified batch | 62 | A stall after two compact ackers restart |
| A key change's proof precedes its block | 11 | A stall after a rotation onto an empty directory, with f members down |

Before its fix, the first fault mostly showed as lost liveness: in the one trace that we read, replicas ignored the repaired member's proposals.
It showed as a fork with seeds 481, 1413 and 3130 of 4,000.

The [earlier faults](adversary.md) were reverted again, and ran with `--adversary`:

| Reverted | n | First failing seed | Reported as |
|---|---|---|---|
| A void commit restarts a tip's age | 4 | 256 | A request does not settle |
| No pacing at voters, complaints count by epoch, a replaced leader leads on | 4 | 251 | Latency that stays high |
| A skipped view is charged to the next proposer | 4 | 61 | A correct member barred by an alarm |
| Votes for weakly certified batches, and acks that outlive a rejoin | 7 | 77 | The ack of a batch that no replica has verified |

These are the numbers after tuning against the same faults, so they overstate the chance of finding an unknown one. In the first attempt, 4,000 seeds
missed the later incarnation, and hit the key change once, in a run with more than f faults.

| Miss | Cause | Change |
|---|---|---|
| Later incarnation | We assumed that a batch's id excludes its signature. Each key therefore acked other ids. | No member's key signs a forged batch, and the check fails at the ack, not at the execution |
| Key change | Probably the up to 50 ms between the incident's start and the submission, in which an epoch can end | They start together, and runs with changes have twice the incidents |

## What else it found

| Finding | Cause | Fix |
|---|---|---|
| A halt by crashes alone, in 2 of 5,000 seeds | With f members down, the others restarted with a rotation's proof but not its block. Their handshake needed the new key, and the operator waited for their confirmation. | A starting replica confirms too |
| A halt in a regenerated plan | A replica that had executed an uncertified key change dropped the outgoing key's handshake answer | The handshake counts the keys that the links accept |
| A `hotstuff2` livelock, in 1 of 32,096 seeds | After a restart at a snapshot's height, the mempool learnt the peers' incarnations only with the next block. It ignored the acks of a member with new keys, and its cuts lacked a tip that the others demanded. | It takes them at its start |
| A halt, in 1 of the same 32,096 | Only an outgoing member and a crashed one had certified some blocks. One replica had executed them, one had skipped them by a snapshot, and the new key cannot sign their epoch. | The member that skipped them signs along the hash chain from the change's proof. Skipping the certificates instead would have dropped blocks with receipts from the history. |

## Wrong guesses

- **"A member with new keys and its old disk holds its payloads."** It never had those that the thief wrote. The custody check now counts it as rebuilding.
- **"Every acked compact form has a correct verifier."** An ack of a child also counts for a forked parent at a position that the acker has executed. That parent can
  never execute, so the check covers only later positions.
- **"A rotating member is correct."** The adversary wiped another member meanwhile, which exceeds f. It now waits for the rotation.
- **"A member that sends a batch of its lane has signed it."** In seed 26469 at n = 7, the thief's fork won a position. After a repair of its disk the member
  fetched that batch and served it, as it must. The check exempted only batches of replaced keys. It now exempts exactly the batches that were sent in the member's
  name while it was faulty, and still fails if the member signs another for that position.

## Not solved

- The last fix needs the stalled replica to have executed the change, so at most 256 blocks may lie between its certified height and the change.
- Under `sbft`, a Byzantine leader got votes for over 200 slots at once. Its correct successor had only forced slots, committed nothing for 550 ms,
  lost its view and was barred (1 of the 32,096 seeds). That costs one more view change.
- The thief's own batches are never coded.

## Coverage marks

Of 44 stored plans, 20 did not reach the mechanism of their bug when they got their marks. Some had drifted through the new operator and thief.
`cov-mark` takes names at compile time and panics on a miss, whereas the search needs names from a file and a result, so `mark_coverage` is 25 lines of our own.
A mark is necessary, not sufficient: a regenerated plan runs the mechanism, and may still pass without it.

## The operator of seed 74128

It signed a new request every 300 ms and sent it to every replica, which overloaded lanes of 28 signatures a second. It now sends the same bytes
to one replica at a time until they expire or are rejected. [The entry queue](admission.md#a-short-queue-with-a-long-delay) had a weakness too.

## Speed

Seeds `0..500` at n = 4 took 95 s of CPU time before this work, and 114 s with it and coded replication, side by side on a busy machine. An earlier
pair took 124 and 155 s. The runs have 6% fewer events and the profile is flat. We did not separate the two changes.
