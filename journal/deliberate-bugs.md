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

At cbbaa036 these bugs were written anew and applied again. In the table's order, the lowest failing seeds were 1, 3, 5, 11, 58, 65, 6 and 406, and 3 for an unsynced snapshot chunk.
The scrub's bug now skipped its files altogether. Without a bug, seeds 0 to 409 passed.

## Known failures and their tests

Each failure has a test with a fixed schedule. The prefix of a name is its [module](../docs/testing.md).

### Hazards of a switch

| Hazard | Tests |
|---|---|
| Slots commit beyond the epoch's last block | `boundaries::committed_slots_past_the_last_block_are_void_and_their_requests_move_to_the_next_epoch`, `chain_tests::speculation_past_the_last_block_is_undone` |
| Requests are in flight at the boundary | The same, and `switches::all_pairs_switch_under_load` |
| A chained protocol cannot commit its last block without successors | `boundaries::chained_protocol_proposes_successors_of_its_last_block` |
| Replicas prove the last block in different ways | `boundaries::replicas_with_different_proofs_of_the_last_block_start_the_same_epoch` |
| Those that leave first take the quorum with them | `boundaries::only_holder_of_the_last_certificate_serves_it_after_a_restart` |
| The only witness of the last fast commit disappears | `boundaries::others_finish_the_epoch_by_view_change_when_the_only_fast_committer_vanishes` |
| A replica is many epochs behind | `boundaries::replica_that_lags_by_many_epochs_catches_up_and_completes_the_quorum`, `decoders::messages_for_future_epochs_and_heights_use_bounded_memory` |
| A replica crashes during the switch | `boundaries::crash_at_each_write_of_two_epochs_loses_no_vote`, `switches::all_pairs_switch_with_every_fault` |
| A slow or dead leader keeps the epoch from ending | `boundaries::complaints_end_the_long_epoch_of_a_slow_leader`, `switches::all_pairs_switch_with_every_fault` |
| Every epoch starts with the same bad leader, or too short a timeout | `boundaries::mute_leader_costs_one_view_change_and_not_one_in_each_epoch`, `boundaries::timeout_back_off_carries_into_the_next_epoch` |
| A retry in a later epoch gets another answer | `requests::retry_in_a_later_epoch_gets_the_first_receipt` |

### Failures reported in other systems

| | Failure | Tests |
|---|---|---|
| 1 | After a restart, the previous protocol runs beside the current one | `boundaries::restart_of_all_replicas_after_a_switch_runs_only_the_new_protocol` |
| 2 | A crash between two writes leaves half of an epoch change | `boundaries::crash_at_each_write_of_two_epochs_loses_no_vote` |
| 3 | One correct replica has the proof that ends the epoch, and the Byzantine ones fall silent | `boundaries::only_holder_of_the_last_certificate_serves_it_after_a_restart` |
| 4 | A batch cannot be fetched once its epoch is over | `boundaries::batch_of_a_finished_epoch_is_fetched_by_digest_or_by_state_transfer` |
| 5 | A hidden old certificate overturns a later fast commit | `schedules::old_certificate_loses_to_a_newer_fast_commit` |
| 6 | Replicas stay locked on different values | `schedules::higher_certificate_releases_a_conflicting_lock`, `schedules::hotstuff2_leaves_its_lock_only_for_a_higher_certificate` |
| 7 | Timeouts keep growing while there is no quorum | `leader_change::recovery_time_does_not_depend_on_the_length_of_an_outage`, `recovery::recovery_time_does_not_depend_on_the_length_of_an_outage`, `leader_change::timeouts_stop_growing_while_views_fail_and_shrink_after_commits` |
| 8 | One member fills a certificate alone | `validation::certificate_needs_a_quorum_of_distinct_valid_signers`, `validation::repeated_requests_of_one_member_end_no_view`, `validation::new_view_must_prove_its_plan_and_binds_the_proposals`, `counts_only_distinct_members` |
| 9 | A validly signed message has one wrong field | `validation::vote_counts_only_for_its_exact_ballot_and_sender`, `validation::signed_mutations_during_a_partition_cause_no_fork_and_no_lasting_stall`, `decoders::mutated_messages_of_a_byzantine_replica_cause_no_panic` |
| 10 | The end of the log is cut or altered | `truncation_or_a_flip_at_every_unsynced_offset_is_a_torn_tail`, `damage_to_the_last_group_of_an_idle_log_is_detected`, `transfer::replica_that_lost_its_disk_signs_nothing_in_its_old_epoch_or_incarnation` |
| 11 | A power loss undoes a request that was answered | `recovery::saved_requests_survive_repeated_power_loss_of_all_replicas`, `availability::header_signed_just_before_all_replicas_lose_power_stays_in_the_chain` |
| 12 | A replica restarts between two views | `leader_change::restart_at_any_time_during_a_view_change_resumes_it` |
| 13 | A paused replica never overtakes the load | `transfer::paused_replica_catches_up_under_load_across_many_snapshots`, `transfer::peers_that_trickle_valid_data_do_not_pace_the_catch_up`, `reports_an_overflow_after_the_queue_drains` |
| 14 | A replica pursues a height or a snapshot that nobody serves | `transfer::false_heights_do_not_pin_the_catch_up`, `transfer::snapshot_that_nobody_serves_does_not_block_the_catch_up` |
| 15 | A peer alters a part of the transferred state | `transfer::altered_snapshot_is_rejected_and_fetched_elsewhere`, `transfer::forged_blocks_are_rejected_and_fetched_elsewhere` |
| 16 | Recovery forgets which requests have executed | `requests::request_that_is_ordered_again_after_every_kind_of_recovery_executes_once` |
| 17 | A request is ordered twice, or a lone one causes a leader change | `requests::stale_batch_of_a_former_leader_executes_no_request_again`, `requests::lone_request_in_an_idle_cluster_needs_no_view_change` |
| 18 | Messages for the future fill memory | `validation::votes_for_future_views_and_slots_use_bounded_memory`, `decoders::messages_for_future_epochs_and_heights_use_bounded_memory` |
| 19 | A committed batch is stored nowhere | `single::acks::ack_waits_for_sync_and_verification_of_all_ancestors`, `availability::holders_serve_an_executed_batch_until_its_block_is_certified` |
| 20 | One dead replica slows every request | `requests::latency_beside_a_dead_replica_settles_near_its_healthy_value` |
| 21 | Single and batched signature checks disagree | `accepts_all_small_order_vectors`, `only_the_strict_rule_rejects_torsion_in_the_commitment` |
| 22 | The learner's arithmetic differs between machines | `golden_vectors_hold_with_and_without_restores`. The learner uses integers only; the test has run on x86-64 only. |
| 23 | Unverified or repeated reports move a median | `chain_tests::decision_uses_one_verified_report_of_each_lane`, `chain_tests::one_clock_cannot_move_ledger_time`, `ten_colluders_cannot_change_the_choice` |
| 24 | An extreme request crashes every replica, also on replay | `requests::extreme_requests_execute_and_replay_without_a_panic`, `ledger_matches_the_model` |

### Schedules

| Schedule | Test |
|---|---|
| T1: an old certificate against a newer fast commit | `schedules::old_certificate_loses_to_a_newer_fast_commit` |
| T2: a longer certified log against a newer certificate | `schedules::longer_certified_log_loses_to_a_newer_certificate` |
| T3: a certificate and f + 1 votes exclude each other | `schedules::certificate_wins_against_votes_of_its_view` |
| T4: the votes of a fast commit come from several views | `schedules::votes_from_different_views_preserve_a_fast_commit` |
| T5: one vote claims a false view | `schedules::one_vote_with_a_false_view_does_not_outrank_a_certificate` |
| A forked lane's tip follows a slot that a view change empties | `availability::forked_tip_after_an_emptied_slot_commits_only_with_its_whole_chain` |
| Ten Byzantine replicas ack and propose a bad client signature | `availability::bad_client_signature_that_ten_byzantine_replicas_ack_and_propose_never_executes` |
| All replicas lose power just after a header is signed | `availability::header_signed_just_before_all_replicas_lose_power_stays_in_the_chain` |
| A Byzantine replica reports a checkpoint that only it holds | `attacks::checkpoint_that_only_a_faulty_member_holds_does_not_empty_the_new_view` |
| A Byzantine leader starts its view above such a checkpoint | `attacks::leader_that_starts_above_a_withheld_block_is_replaced_and_the_block_is_decided_again` |
