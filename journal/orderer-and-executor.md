# The orderer and the executor

## The problem

In 0.6.0, one thread sealed, acked, voted and executed. On 31 hosts at 150,000 transfers a second it ran or waited for a core 90% of the time, while 1.4 of six cores were idle.
With ten members killed, each block waited three times for the slowest such thread: for an ack and for two votes. The cluster then refused 21% of the requests.
Voting before executing on that one thread collapsed in three of five runs, and real-time priority was slower.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What does the orderer know of the state? | An immutable `ChainState` and a `LedgerSummary` with each block | A ledger behind a lock: a vote would wait for a block again, and the simulator could not interleave it. |
| How do cuts reach the executor? | As idempotent facts, by epoch and slot, with the batches above the tips that the orderer expects. The executor drops the batches that a lane's closure has skipped, and waits for a replacement if it lacks any. | One cut at a time: the executor would idle for a tick between blocks. A mirrored stack of speculation with generation numbers: one dropped cut loses all later speculation of the epoch. All batches above the logged state: quadratic in the depth, which is about 50 at 200 ms. |
| Who admits a request? | The executor, straight from the verifier. It charges the signer at once, and a full entry queue refuses later. | The orderer first: one more hop. Admission without the duplicate table: replays would fill the lanes. |
| How does a retry learn that a lane holds its request? | The orderer sends each batch that is sure to spread, and the executor indexes those when a retry asks. | Asking the orderer: a second wait for the executor for every request older than 100 ms, which is most of them in an overload. |
| Who checks forwards? | The executor, once, before their verification | Again after it, as 0.6.0 did: a second wait, for the few requests that have executed meanwhile. |
| What bounds the queue to the executor? | Its contents. Conditions and cuts replace their predecessors, and what peers cause is dropped above 8 MiB for each. | Credits: they cost a wake-up of the orderer, and wait for its tick. Blocking: a vote would wait. |
| What bounds the other direction? | 256 uncertified blocks or 256 MiB, and 64 MiB of submissions | |
| Who counts the uncertified blocks? | The executor | The orderer: cuts under way would make the limit in bytes inexact, and the handover of a key change needs the same limit at all members. |

Three rules keep the split safe.

- **Only the orderer logs and signs.** A crash may lose any message between the two, since no statement depends on one before its block is synced.
- **Downloaded blocks go ahead only within the executed epoch.** Its last block may retire the keys that certified the next one.
- **A snapshot never moves the executor backwards.** The orderer adopts a fetched state at once, and ignores the results up to its height. An executor that has passed that height keeps its ledger, and its results under way continue the chain.

The split deleted the deferral of speculation, the limit of eight blocks in a poll with its timer, the terminals' queue in the core's inbox, and the detector of clock steps.

## Results

The split was not timed alone. Commit abb8ffe0 also has votes on announced availability, and this release's first changes to storage and links. Pairs are p50 / p99 in ms.

| `production-close.toml` on 31 hosts, one run each | 0.6.0 | abb8ffe0 |
|---|---|---|
| At the peak | 385 / 709 | 352 / 713 |
| Ten killed: saved a second; refused | 133,000; 59,000 | 145,000; none, at 1,262 / 2,474 |
| They return: refused | 649,000 | 75,000 |

The core thread now runs 0.26 to 0.39 of the time, but waits for a core 0.45 to 0.5. The executor runs 0.43 and waits 0.36. One core is still idle, so the scheduler's delay is the next limit.

| `payment-steps.toml`: 31 replicas on 32 idle cores, three alternating runs | 0.6.0 | abb8ffe0 |
|---|---|---|
| Highest step with p99 under 1 s | 24,000; 32,000; 32,000 | 28,000; 28,000; 28,000 |
| p99 at 10,000/s | 176; 131; 136 | 146; 146; 144 |
| p99 at 32,000/s | infinite; 868; 987 | 1,401; 1,065; 1,229 |
| Cores of the threads `core` + `executor` at 28,000/s | 0.17 | 0.10 + 0.08 or 0.09 |

**One machine gains nothing, and its median loses a step.** All of its cores are busy, so a second thread moves work and saves none.

In the simulator, seven members at twice their executors' capacity had gaps in receipts of 324 to 559 ms under 0.6.0 (three seeds), and have at most 49 ms (one seed). At half the capacity, p50 fell from 110 to 63 ms.

## What failed, and wrong guesses

- **A closing cut that waits for the executor replaced its leader.** The old epoch stayed open until that cut executed, and its progress timer ran on. A step of the load caused a view change in most epochs of its backlog. An epoch's ordering now ends when its decision has executed and its closing cut has committed.
  A member whose executor has not reached the decision still times out. That matters only once f + 1 lag behind the leader by a view timeout.
- **An idle cluster with epochs of 100 ms never came to rest.** Each decision makes the idle lanes send a heartbeat. The next leader proposed its own alone, and the others 100 ms later, which made the next decision due. Its first cut now waits for those of a quorum, for up to that time.
- **The first simulated executor lost a tenth of its capacity.** It started each block at the next step of the simulation's clock. A returning member then caught up so slowly that a second failure stalled the cluster, which looked like a defect of the design.
- **A copy of `ChainState` for each block** was expected to need copy-on-write parts. It does not show in the executor's profile, whose largest fixed cost is the learner's decision.
- **Trees stay on the executor's thread.** They take [0.26 of 1.2 µs](execution-cost.md) for each payment, so 0.8 ms for a block at the peak. A job would add two hand-overs between threads on hosts where threads wait for a core longer than they run. It was not built, and becomes worthwhile once the executor runs more than about 0.8 of the time.

Three simulator tests depended on the old timing.

| Test | Change |
|---|---|
| `stored_child_proves_the_blocks_below_one_without_batches` | It assumed that block 63 has a batch. It now takes the first seed in which anything is lost, and demands the same gap. |
| `payments_resume_after_an_outage_of_two_days` | Its limit of 20 s lay inside the terminals' back-off, which permits 1.5 times the hold of 13.6 s. It now demands the first entry within 15 s, and the recovery within 1.5 times that pause and 1 s. The first limit is new, and the second is up to 3.5 s looser. |
| `sudden_tenfold_load_does_not_stop_receipts` | It was expected to fail, and now passes. |

## What remains: epochs from certified decisions

A member still starts an epoch only when it has executed that epoch's decision. So a slow executor stops its member's votes within half a second, and a member that returns votes only once it has caught up. This design is not built or modelled.

1. **Split `ChainState`.** The orderer needs only an `OrderingState`: the configuration, each lane's executed tip and closure, each member's `first_voting_epoch`, and the count of key changes. Health, history and idleness go on reading the executed state.
2. **Certify it.** Under a flag of the rules, the summary of a decision block and of an epoch's last block commits to the digest of that state. A peer sends the state with the block's certificate to a member whose `Progress` shows an earlier epoch.
3. **Adopt it** like the result of a block: `Epochs::handle_executed` and `Mempool::advance_lanes` already take nothing else. A state with an unknown key change, another rules version, or an own rejoin waits for local execution.
4. **Log it first.** Replay drops the consensus records of an epoch without an instance. So a record with the certificate and the state must precede the epoch's first vote, and the log must keep it until a snapshot passes it. Otherwise a second restart forgets votes.
5. **Keep the executor's batches.** `advance_lanes` evicts what the certified state has executed. The cuts in `sent_cuts` hold their batches, which covers a lag of a second. Beyond that, the executor gets downloaded blocks, as today, and the lanes must accept their batches below the certified tips.
6. **Bound the lead.** A certificate proves one correct executor, and receipts need 11. A member that has caught up stops voting about 1 s ahead of its own execution. One that is catching up votes without that bound, and counts among the f for receipts.
7. **Replace the handshake's execution.** Today a starting member executes the highest proven block, and so finds an own batch or signature that its disk lacks. The certified state shows the own lane's tip, which covers the batches. A signature shows only in the certificates of the gap, so the member must check those headers, without their batches, before it votes.

The model must answer 4, 6 and 7 first. Once this is built, `declines_batches` and its service rate can go.
