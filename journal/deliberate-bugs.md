# Can the tests fail?

Each bug was applied alone, in a scratch copy where an environment variable selected it. The command was
`wulan lab simulate --seeds 0..2000 --max-failures 1`, which draws 4, 5 or 7 replicas. Without a bug all 2,000 seeds passed.
*Seeds* is the lowest failing seed plus one. The numbers change whenever the simulator's draw does.

| Bug | Seeds | Found by |
|---|---|---|
| The published Zyzzyva rule: a certificate always beats votes | over 2,000; 125 with `--replicas 4 --policy fixed:zyzzyva` | Two cuts chosen in one slot; `old_certificate_loses_to_a_newer_fast_commit` |
| The quorum of votes, reports and view requests is one too small | 6 | Two cuts chosen |
| Only the deciding commit quorum is one too small | 188 | A block conflicts |
| The fast path needs n − 1 votes | 82 | Two cuts chosen |
| A vote leaves before its sync | 6 | A correct replica signs two proposals |
| The lock is not written | 1 | An intact disk fails the start-up handshake |
| A reply before the commit: speculation counts as committed | 2 | A block conflicts |
| Speculation is kept although another cut commits | 4 | Two cuts chosen |
| A header is signed before its sync | 1 | The check of signatures against the disk |
| A void slot executes, as the next epoch's first | 1 | Two cuts chosen |
| HotStuff-2 commits without consecutive views | 6 | A block conflicts |
| HotStuff-2 ignores its lock | 20 | Two blocks chosen |
| A restored ledger has no duplicate table | 5 | A block conflicts |
| An ack without verification | 99 | An invalid signature executes |
| An ack before its sync | 1 | The check of acks against the disk |
| f acks vouch for a batch | 20 | An invalid signature executes |
| A vote without the availability check | 506 | A stall |
| A snapshot chunk's digest is not checked | 1,289 | A block conflicts; `altered_snapshot_is_rejected_and_fetched_elsewhere` |
| A downloaded block's signatures are not checked | 1,024 | The header assertion; `forged_blocks_are_rejected_and_fetched_elsewhere` |
| "Never executed" is signed without covering history | 924 | A request that was proved absent has executed |
| No rejoin after the loss of a disk | over 2,000 | `replica_that_lost_its_disk_signs_nothing_in_its_old_epoch_or_incarnation` and two others |
| The handshake's answers are ignored, so the rejoin comes late | over 2,000 | The same test, and `ledger_survives_the_loss_of_every_disk_in_turn` |
| Executed batches are evicted before their block is certified | over 2,000 | `only_correct_holder_serves_an_executed_batch_until_its_block_is_certified` and two others |
| The timeout's back-off restarts in every epoch | not run | `timeout_back_off_carries_into_the_next_epoch` |
| Messages for future epochs are kept without limit | not run | `messages_for_future_epochs_and_heights_use_bounded_memory` |
| The child of a replaced fork is acked at once | not run | `child_of_an_invalid_fork_is_acked_only_after_the_block_that_replaces_the_fork_is_synced` |
| Approvals are free of a lane's rate limit | not run | `approvals_count_against_the_request_rate_of_a_lane` |
| Every forged control record is verified | not run | `lane_that_carries_a_forgery_causes_no_further_verification_until_the_next_decision` |

None survives. The first 2,000 default seeds find 19 of the 23 that they ran against.

## What this showed

- **Drawn runs cannot see a missing rejoin.** They count a replica that lost its disk among the f faults, so whatever it signs
  is allowed. Only directed tests cover that rule. The one named above was written for this.
- **The first snapshot test could not fail.** With the digest check removed it still passed: it also withheld blocks, so the
  replica never executed on the forged state, and a newer snapshot replaced it. It now alters one chunk in each run, and
  demands that the same chunk is fetched again.
- **Forged transfers and wrong absences take about 1,000 seeds,** far more than the share that runs with `cargo test`. The transfers
  have directed tests. For a wrong absence, only the storage's own test and long sweeps stand guard.

## Storage bugs

These were applied in the same way once the simulator [ran the storage crate](simulated-storage.md). Without a bug, the same seeds pass.

| Bug | Seeds | Found by |
|---|---|---|
| `AtomicFile::commit_file` renames a `.share` file without syncing it | 2 | The final audit lacks a block |
| It does not sync the name of a sealed segment | 2 | The same |
| `Catalog::prune_heights` also deletes the segment that contains the watermark | 9 | An intact disk loses blocks |
| The watermark needs one attestation less than a quorum | 12 | A block is pruned that 2 of 4 members have archived |
| A start does not write the last group again, whose sync may have failed | 59 | An intact disk loses a block |
| Missing shares do not count against a member's health | 66 | A false margin |
| A fetched snapshot drops the logged shares of the blocks that it skips | 98 | An intact disk loses a logged share |
| The scrub reads only the footers of segments | 407 | A false margin |

- **Repair hides a loss at one member.** The dropped shares survived 250 seeds, because peers rebuilt them. The bug was found only after the check
  compared each member's gaps with the shares that it had logged.
- **The audit finds a missing sync without a crash.** It reads a copy of the disk that has lost all unsynced changes.
