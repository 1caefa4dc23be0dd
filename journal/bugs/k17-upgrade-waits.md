# K17: one member stalls an upgrade (partly fixed)

- **Found by** the project's own review.
- **Symptom.** The upgrade from 0.1.0 or 0.2.0 waited until the operators declared a silent or lying member absent.
- **Cause.** A receipt has f + 1 signers, so one correct member may have the only log with its block.

## Fixed: a stop between two blocks

A commit needs the synced votes of a quorum, and two quorums share a correct member. So if a quorum of intact logs end at one block and hold no vote
above it, that block is the last committed one, whatever the other members have or claim.

- *Reading the old votes.* All protocols of both releases log the leader's `Vote` at the start of a record, after at most one tag. A member that
  has not voted since a rejoin counts as having open votes.
- *Agreeing.* A liar can show such a quorum to some members, and a valid invented block to others. So a member marks its first vote as *final* if it
  has seen that quorum, and a quorum of final votes decides. Whoever completes round 0 then sees f + 1 of them, and follows them.
  In later rounds they have no priority, because a unanimous round may have chosen the invented block.
- *A wrong first version* did not count a member that had already decided. The last member then cast an ordinary vote, and a liar could stall the rest.
  The randomized test found this only once its attacks were short.

Four real replicas were killed, one of them 20 ms after the others, and that one stayed silent. Each upgrade that ended was repeated on a copy of the data
with all members and the program before this change, and always had the same last block. Upgrades that ended without an operator:

| Protocol at the stop | 0.1.0, no payments | 0.1.0, under load | 0.2.0, no payments | 0.2.0, under load |
|---|---|---|---|---|
| `pbft`, `zyzzyva`, `sbft`, `cheapbft`, `prime` | 21 of 25 | 7 of 25 | 23 of 25 | 13 of 40 |
| `leaderless` | | | 1 of 5 | 0 of 5 |
| `hotstuff2` | 0 of 5 | 0 of 5 | 0 of 5 | 0 of 5 |

**Cost.** Two fields in the upgrade's status message, and one kind of log record.

## Open: a stop during the vote on a block

Take two runs with the same n − 1 logs, which hold votes above their last block. In one, the silent member has crashed for good. In the other it is correct and slow,
and has signed a receipt with f liars who deny it. A rule that ends the upgrade without that block in the first run discards a receipt in the second.
So the others would have to build the block from their votes. That needs the view changes of all old protocols, and the old execution and learner rules,
which determine the header that the receipt signs. This release has neither, and they were not restored.

A later reading of 0.1.0 confirmed that. The ledger time of such a block is easy to derive, but whether it holds a decision depends on the old control records, and that decision on the old learner.
The two old learners have about 7,800 lines. A wrong header would contradict a receipt, whereas the stall ends with a declaration.

### An attempt without the old learners

We then ran the code that builds blocks from the votes of versions 3 and 4 on the stored samples of versions 1 and 2. It was not kept.

| Step | Result |
|---|---|
| Unchanged | The old votes decode, but all three tests stalled on the batches of the next block, since the converted state has no executed tips. |
| With the tips, the lanes' clocks and the protocol followed from the recorded blocks | The upgrade ended without the silent member, but built no block, although the logs hold locks for the next slot. `a_block_with_a_receipt_is_kept_although_its_other_signer_denies_it` failed for both samples: a receipt was lost. |

A lock's signatures cover the digest of the epoch's configuration, and the converted state has only the genesis's. Reading it from an old decision would allow the cuts, but still not the headers, which need the old learners.
So a fix exists, and it is to restore both. We judged that a greater risk to receipts than a stall which an operator can end.

A liar can also still stall members that have to catch up before their logs end at one block.

Release 0.5.0 does build the blocks from the votes, but [only for versions 3 and 4](../upgrade-from-votes.md). It also replaced the rounds above by views,
which an equivocating member cannot prolong.

## Tests

`logs_without_open_votes_end_the_upgrade_while_a_member_is_silent`, `the_upgrade_waits_for_a_silent_member_if_the_others_have_not_voted_since_a_rejoin`,
and the unit tests of `agreement.rs`. `the_upgrade_ends_without_an_operator_while_one_member_is_silent` has open votes, and is expected to fail.
When every log counted as having open votes, the first test failed for both samples. So did the second when a rejoin was ignored.
When open votes were ignored, 22 of the 55 upgrade tests failed.
