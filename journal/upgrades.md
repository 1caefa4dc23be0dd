# Upgrades

## Problem

`Decision.reason` was English text inside the block hash. Rewording it made a replica panic on replay, and the audit call
valid history invalid. No rule could change, and the next release changes many.

## Old blocks: results, not rules

Keeping the old ledger, time rule and learner beside the new ones would have doubled the replicated code for good. A
version 1 block already records its entries and net positions, so it is applied from them, in about 120 lines. A test
applies 257 blocks with every kind of operation, and gets the ledger of the snapshot that 0.1.0 wrote.

The first plan also converted the old chain state and applied the controls' effect on lanes. Both turned out to be
needless. Every lane restarts at incarnation 2^23 and the epoch number skips 1,000, so no old batch or vote can execute or
become evidence, and the new state follows from the last header and the ledger alone. The price is that penalties reset.

A marker record in the log was to tell old blocks from new ones. Damage to that one record would have made a new cluster's
replica read its log as version 1. Instead the `Option` tag of a block's decision gained two values, so each block says
which version wrote it.

## Agreeing on the last block

Release 0.3.0 [replaced this rule](upgrade-boundary.md), and the recorded results above.

Of 13 samples of four replicas killed under load, 6 had a log with uncertified blocks, and in one a single replica had
logged two more blocks, with 225 payments.

| Option | Why not |
|---|---|
| The highest certificate | Certificates are synced lazily, so a receipt can exist without any stored one |
| The highest block in any log | One liar could invent a block with any results, and no old rule is left to check it |
| Wait 30 s, then treat silent members as faulty | A slow correct member and a liar then suffice for the same theft. A member that arrives at the timeout splits the others |
| Lock a height, and unlock on a later certificate | On paper, each variant left a schedule that stalls for good. It is consensus again |
| One PBFT slot on the height | Sound, but voters still cannot validate a block that fewer than f + 1 hold |
| Decode the old votes | Exact against liars too, but it keeps six protocols' record formats |

Chosen: the highest block that f + 1 logs hold. Logs do not change until it is accepted, so it is a function of fixed
inputs, with no timer and no race. A silent member matters only if it could change the result. Then the operators decide,
with `upgrade_absent_members`, and the member counts as a holder of everything and as a fault. A unit test checks all
2,187 combinations of seven logs with up to three silent members.

What remains: f liars that deny a block which one correct replica logged can have it discarded, and still sign a receipt
for it. Only the old votes could close that. The manual says to stop the terminals first.

## Activation

Support is advertised in the lanes, not in `Progress`, because the epoch at which a version starts must follow from the
log. The threshold is a quorum, since waiting for all would give one member a veto. That can leave no fault margin, so
`status` shows each member's support before anybody approves.

No real version 3 exists, so `rehearses_next_rules` adds one that doubles epochs.

`scripts/rehearse_activation.py` ran four times with 31 processes at 30,000/s, on 32 cores that other work overloaded
(load average 24 to 93). So these latencies say nothing about the activation.

| Saved of 479,579 | Longest gap, ms | p99, ms | Activated at, s |
|---|---|---|---|
| All | 145 | 9,503 | 17.1 |
| 435,031 | 25 | infinite | 32.1, after the load; it was overloaded from the warm-up on |
| All | 62 | 4,489 | 18.2 |
| All | 94 | 1,229 | 15.4 |

At 7fea206, on the same machine when idle, three runs saved all 481,245 requests. The longest gaps were 52, 36 and 92 ms, and p99 was
332, 373 and 371 ms.

Once, 31 replicas of 0.1.0 were killed at 3,000/s. All were ready 3.8 s after the start of a debug build of version 2.

## What the tests found

The sample runs in virtual time that continues from its ledger time. With real processes, the hold after a clock jump
would make the test 26 minutes slower each year. It found that a late member called itself ready at the boundary, because
the restart of its lane looked like progress.

## Agreeing on the last old block

Logs end at different heights, and a receipt proves only that one correct member has logged its block. **No block with a receipt is lost, whatever f members claim.**
The `migration` crate ensures that before the replica starts:

1. Each member replays its log under a frozen copy of the old rules. Blocks that f + 1 logs hold get a certificate.
2. It signs a report of the votes and locks that its log holds beyond its last certified block.
3. From the reports of a quorum, the rule of the old protocol's view change selects every cut that any member may have committed. Executing those cuts
   yields the very blocks that the old release would have signed. A block that a member invents has no such votes, and is ignored.
4. The members agree on the last block, in views with a rotating leader. That needs a quorum.
5. Each converts the state after that block into a version 5 snapshot, and reads it back. Once f + 1 have signed the same snapshot, it deletes the old ones and starts.

The learners of versions 1 and 2 are gone, so no cut determines their blocks. If a quorum holds no vote beyond a certified block, that block is the last. This is usual
if no terminal was sending, except under `hotstuff2` and `leaderless`. Otherwise step 3 waits for all members and takes the longest log. It verifies every request's signature,
executes the entries, and checks the epoch, the ledger time and any key change. A member that invents a block can thus only order validly signed requests, as a leader can.
