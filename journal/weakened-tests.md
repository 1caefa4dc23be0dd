# Tests that could not see a bug

A review listed these tests. A model that had written none of them compared each with its promise.

| Id | Gap | Now |
|---|---|---|
| T4 | The lab's checker accepted `too_many_key_changes` once f members had ever replaced their keys, and the simulated operator gave up | The simulator checks each such rejection against the executed batches. Under rules version 4 the operator suspends the blocking member, and the rotation must complete. Without the fix of K15, 6 of 700 seeds failed, and so did `rotation_completes_after_the_member_with_unused_keys_is_suspended`. |
| T5 | The outside test discarded every violation of the service bound | `test_every_probe_to_a_correct_replica_is_served` fails for an unserved probe, unless its replica was restarting. |
| T8 | No seed had a clock jump before the first block | Half of the seeds with a jump of fewer than half of the clocks start with it. Removing the sampler's condition was not enough: faults began only after the first batches, so even a wrong majority passed. That case is now an expected failure of [K16](bugs/k16-wrong-majority-clocks.md). |
| T9 | Two link tests passed without IPv6 | They fail without `::1`. |
| T10 | The outside checker had never read the product's proof of an inconsistent encoding | It verifies six, and rejects each with a changed byte. A Rust test keeps them equal to the product's output. They come from the library, not from running replicas. |

Sampled seeds also still ran rules version 3. Six of seven now run the latest version.

Three exceptions remain:

- **T5 ignores a served probe's latency.** It depends on the test machine's load. The simulator checks the bound in virtual time, and
  `python3 -m outside check` in real time.
- **The checker of real runs keeps the looser rule of T4**, because exported histories have no batches.
- **Under rules version 3 the simulated operator still gives up**, because those rules cannot change.

T1 is restored ([K19](bugs/k19-empty-rounds.md)), T2 keeps its check after the fault bound was exceeded, `tests/history` covers T3, and
the two bounds of T7 are expected failures (B116). [T6](#t6-regenerated-plans-without-their-fixes) is partly open. The plans that
0.4.0 regenerated are kept in `replaced_plans/`.

After T4, two of 4,000 seeds stalled: the simulated operator kept asking to move the replica of a bank that it had suspended. It now accepts that rejection.

The simulator's and the learner's suites run rules version 4. In one run with version 3, four tests failed. Two show the thrashing that only version 4 fixes.
The other two were no regressions. Under version 3 each replica now advertises version 4 at its start, which shifts the schedule, and both tests had passed by chance.
Both now run under both versions.

| Test, under `hotstuff2` | Seeds that fail it at 399ce94, and under version 3 at 30c61af | Cause | Change |
|---|---|---|---|
| `owners_that_withhold_shards_and_report_false_votes_stop_no_protocol` | 4 and 5 of 30 | A stall in the first epoch, whose view timeout exceeds a second | [K20](bugs/k20-shard-recovery.md) shortens it. Two of the 30 still fail, with two faulty leaders in a row. |
| `latency_beside_a_dead_replica_settles_near_its_healthy_value` | 8 and 11 of 16 | Its guard demanded a view change, but skipping a dead member in a rotation counts as none | For that protocol, the guard now demands that each dead replica was still in a rotation. The bounds are the same. |

## T6: regenerated plans without their fixes

35 plans were regenerated at some time. For 34, the mechanism at the plan's coverage mark was disabled, one at a time, and the plan was run. **Six failed, and 28 passed.**
`byzantine-replica-overflows` was not checked, because its mark names no fix. Other tests were then run by module or name, not all of them.
So "none found" does not show that no test fails.

| Plans | Disabled | Plan fails | Other test that fails |
|---|---|---|---|
| `ack-before-sync-of-full-form` | Logging the full form | yes | |
| `handshake-needs-the-outgoing-key` | Counting the outgoing key's answer | yes | |
| `only-the-rotated-member-…`, `restart-after-uncertified-key-retirement` | Votes of a retired key | both | |
| `restart-during-handover` | Confirmation by a starting replica | yes | |
| `snapshot-signed-before-its-certificates` | The wait for durable certificates | yes | |
| `checkpoint-without-certified-ancestors` | Skipping an unservable checkpoint | no | `checkpoint_that_only_a_faulty_member_holds_does_not_empty_the_new_view` |
| `collector-withholds-closing-certificate` | Late votes in a closing epoch | no | `collector_of_a_closing_cut_causes_no_complaint_about_its_proposer` |
| `evicted-batch-of-uncertified-block-1` to `-5` | Pinning | none | `executed_batch_outlasts_the_retention_until_its_block_is_certified` |
| `failed-leaders-stay-in-the-rotation` | The rank of an excluded leader | no | `excluded_leader_ranks_behind_a_slow_voter` |
| `retry-waits-for-uncommitted-batch` | Ordering a deferred retry | no | `request_in_a_batch_that_never_commits_is_ordered_again_unless_the_ledger_stalls` |
| `slow-leader-of-repeated-fallbacks` | Replacing a late leader | no | `leader_that_f_plus_one_members_report_late_is_replaced_but_reports_cannot_churn_leaders` |
| `snapshot-skips-pending-request` | Refusing pending requests | no | `snapshot_installation_answers_the_requests_of_skipped_blocks` |
| `stale-fetch-timeout` | Shortening timeouts | no | `fetch_that_was_scheduled_with_a_slow_disk_starts_soon_after_its_recovery` |
| `ten-members-withhold-metadata` | Hedging | no | `unanswered_metadata_is_requested_from_two_and_then_f_plus_one_peers` |
| `unresponsive-peer-delays-transfers` | The rank after a timeout | no | `peer_that_times_out_in_one_fetch_is_avoided_by_another` |
| `commit-counts-unsynced-own-vote` | The wait for the own vote's sync | no | New: `committed_cut_waits_for_the_sync_of_the_own_vote` |
| `tip-certified-at-one-replica` | Repeating middle acks | no | New: `stalled_lane_repeats_the_acks_of_a_long_chain_in_turn` |
| `leader-commits-next-epoch-before-closing`, `leader-hides-its-lost-views` | Complaints after the decision | neither | New: `view_lost_in_the_previous_epoch_draws_a_complaint` |
| `false-delay-report-holds-request` | Hedging in a slow cluster | no | `stall_of_seven_seconds_and_uneven_backlog_…` |
| `short-epochs-censor-a-lane` | Refusing a cut without an overdue tip | no | None: three tests of censors pass too, probably because complaints also replace such a leader |
| `snapshot-fetch-outlasts-its-interval-1`, `-2` | The least gap for another fetch | neither | None: a new test with slow responses passed too, probably because the download of blocks now overtakes a slow fetch |
| `rollback-of-the-only-certificate-of-a-rotation` | The simulated operator's wait for confirmations | no | None. It is a step of the simulated operator, not of the product |
| `idle-run-probes-for-ever`, `run-ends-before-export`, `new-key-relays-…`, `rejoining-member-…`, `queued-key-change-expires` | Corrections of the simulator itself | none | Not searched |

Where no test fails without a mechanism, its plan still fails if no run reaches it.

Five of these plans missed their marks in that build, after changes of timing: `false-delay-…`, `idle-run-…`, `run-ends-…`, `snapshot-skips-…` and `unresponsive-peer-…`.

## Tests changed between 399ce94 and 0341eb46

A model that had written none of these changes read each changed line of an existing test, its harness and the lab's checker. No test was removed or newly ignored.
Files that only gained tests, cases or assertions, or followed a changed signature, are not listed.

| File | Change | Verdict |
|---|---|---|
| `ledger_time_tests.rs` | Five tests moved to rules version 4, and one gained a terminal | Weaker. Restored: they run under both versions, with the original input under version 3, and pass |
| `custody/state_tests.rs` | Moved to version 4 | Weaker. Restored: they pass under both versions |
| Storage: `harness.rs` | `fill_blocks` syncs | Needed, since a fill counts only once it is durable. But `history.rs` no longer showed that a snapshot alone syncs a fill. Restored, and it passes |
| Simulator: `plan.rs`, `sampling.rs`, `byzantine_leaders.rs`; the learner's `fixture.rs` | Version 4 by default | Sound, but CI runs fewer cases of version 3. [See below](#the-earlier-tests-under-rules-version-3) |
| 16 stored plans | New seeds, and defaults written out | As strict. The marks are equal, and each earlier form still runs, byte for byte |
| Simulator: `key_changes.rs` | One case need not reach the forger, and no longer does | As strict. A new case with the same delay forces 64 forged blocks |
| `coded_custody.rs` | Any of five forgers may satisfy the coverage guard | As strict. The original still runs, and satisfies it |
| `retired_blocks.rs` | The attack lasts 0.5 s from the first forgery | Stricter, with the same limit on its start |
| `health.rs` | A healthy clock is 1 s slow instead of 2 s | The old expectation was [B210](bugs/b210-slow-clock-is-healthy.md), whose test has the old plan |
| `requests.rs`, `coded_lanes.rs`, `custody.rs`, `ledger_time.rs`, `rules_versions.rs` | Shared bodies, both versions, and the guard described above | As strict |
| The simulator's `custody.rs`, `operator.rs`, `outcome.rs`, `disk.rs` | T2, T4, start markers, and the real store's new behaviour | The first two are stricter, the others as strict |
| The checker's `model.rs`, `references.rs`, `returns.rs`, `authority.rs`; the ledger's `model.rs`, `properties.rs`, `fixture.rs` | Rules of version 4, the limit on returned credits, dated proposals | As strict |
| The checker's `histories.rs` | A request moves by 15 blocks instead of 25 | As strict: the same violation, but a smaller one |
| Storage: `archive.rs`, `payloads.rs` | The same volume returns, a damaged file stays in place, the shard is the member's own | Sound. Other tests require the refusal of an empty mount point and of another member's shards |
| Commands: `history.rs`, `operator.rs`; upgrade: `main.rs`, `cluster.rs`, `checks.rs` | T1, a wait for a metric, vote records, a third sample | As strict or stricter |
| `independent.rs`, `arms.rs`, `admission.rs`, `addresses.rs`, `random_edits.rs`, `model_ledger.rs` | Shared bodies, T9, further faults | As strict or stricter |
| `test_payment_file.py` | The timeout test pauses two replicas instead of three; results keep old rows | Sound: one replica may no longer decide that a row is unpaid. A new test pauses three |
| `test_keys.py`, `test_dashboard.py`, `iso_messages.py`, `outside/test_faults.py` | Any replica's signatures, a wait for the exit, a current date, T5 | Sound |
| `history/cluster.py` | Reserved ports | No limit, timing or workload changed |
| `agreement.rs`, `learned.rs`, `full_disk.rs`, `deliveries.rs`, since 43d8c768 | More cases | Stricter. The tests of B249 to B251 each failed without their fix. That of B251 accepts any refusal |

### The earlier tests under rules version 3

The learner's tests and the simulator's scripted tests were run once with version 3 as the default. Of those that existed at 399ce94, two failed:
5 s after an overload, their p99 latency exceeded 1.25 times its earlier value. Other seeds miss that bound about as often with release 0.3.0, so this shows no regression.
It does show that the bound holds for the tests' seed and not in general. The checker passed in every run.

| Test and overload | Seeds | Misses at 399ce94 | Version 3 | Version 4 | Worst p99, normally 100 to 110 ms |
|---|---|---|---|---|---|
| `overloaded_executors_…`, twofold | 1 to 48 | 5 | 6 | 8 | 457, 422 and 332 ms |
| `overloaded_interfaces_…`, fivefold | 1 to 12 | 3 | 2 | 0 | 124 ms in each |

The first test's bound on throughput was missed by 5, 3 and 1 of its seeds.

## Payment tests changed between 01784a6f and 4deba0cd

A model that had written none of these changes read each of them, and the two restorations in c6af9f13.

| Test or model | Change | Verdict |
|---|---|---|
| `a_conflict_is_not_paid_…` | Asserts the first `ACSC` again | Stricter |
| `a_rerun_after_a_timeout_does_not_renew_…` | Restores B197's timeout, with a stop instead of `RJCT` | Sound: that `RJCT` was B230. It asserts that no request is sent |
| `a_record_with_an_unrelated_reason_does_not_cover_…` | Runs without and then with a replaced record | As strict: the first pass has the old assertions |
| `an_unconfirmed_rejection_stops_…` | Checks the reason | Stricter |
| The expected failures of B236, B243 and B249 | Plain tests with the same assertions. B243's also requires exit code 0 | Stricter |
| `a_lookup_finds_the_latest_record_…` | Also checks `window_us` and a key with an account range | Stricter |
| `assert_rejection`, `sign_final`, the checker's `add_request` | Shared helpers and a wider nonce, with the same inputs | As strict |
| The checker's `model.rs` and `references.rs` | The three new rules, under version 4 only | As strict: each replaces an expected outcome and adds none. No case was added for `not_authorized` |
| `model_ledger.rs` | Replaced records and stated reasons | As strict. Its records have no account, so only the ledger's and Python's tests cover B243 |

Version 3 executes unchanged: all three rules need the result of `find_rejection_key`, which is `None` before version 4.
The outside client sends neither the tag `last` nor `transaction_statuses`, so its model does not check these rules.
The OpenAPI schema lacked a record's `window_us`, and `docs/wire-format.md` stated that a record's reason is always returned. Both were corrected.

## Other tests changed between 0341eb46 and 2f16f15c

A model that had written none of these changes read each of them. Tests that only gained assertions, or shared a function with the same inputs, are not listed.

| Test or checker | Change | Verdict |
|---|---|---|
| The simulator's `check_logged_batch` (ff81da8f) | Skips a batch below the ack's `oldest_height` that was lost with more than f faults | Sound: the ack does not claim it. Within the fault bound nothing is exempt, and a loss still fails the run |
| `refusals_for_the_served_rate_…` (471f96bf) | Detects the installation from the status | As strict: the same plan and assertion. Every fetch before the installation still counts |
| `hosts_merge_into_one_report_…` (c5b2f77c) | Waits for the killed lab's exit | Sound: it removes a race in the test, and changes no fault or assertion |
| `clock_that_is_slightly_over_a_second_slow_…` | B210's expected failure was deleted | Sound, since it demanded a remedy that flags permitted clocks. But only the gateway's unit tests replaced it. New: `slow_clock_of_a_healthy_member_causes_no_refusal_…` runs that skew in a simulated cluster. Without the fix, 19 of its 87 requests were refused |
| `audit_detects_altered_bytes_…` (420b3998) | An archive outage was added and removed again | No older assertion was lost. The replica's half of B267 has no test, and why the statement still succeeded was not traced |
| The same test (15491682) | A foreign or absent row gets a leaf proof instead of `not_authorized` | It follows a wider disclosure, the cost of [B248](bugs/b248-listed-row-without-a-receipt.md): hashes and the number of entries. A receipt still fails it |
| `read_from_two_archives` | Provers refute a false row with a leaf proof | Follows B248. The case without any proof is an expected failure |
| `a_waiting_administrative_request_is_renewed` | The expected failure uses a freeze | As strict: its former input is now a passing assertion |
| The expected failures of B152, B153, B218, B219, B245 and B248 | Plain tests | Stricter. B152's first waits until a snapshot has saved the count, so it does not cover the time before that |
| `scripts/test` | The history tests run in three processes, beside the others | The same tests and limits, and both exit codes count. Their ports are reserved, and outside the range of `testnet` |

`test_start_on_a_full_disk_defers_a_write_…` would have raised an error instead of waiting if its file did not exist yet. It was corrected.
So was the expected failure of B275, which would have accepted any panic of its child process, whose output quotes the expected message.

## Tests changed between 2f16f15c and 0dc708de

A model that had written none of these changes read each of them.

| Test | Change | Verdict |
|---|---|---|
| `test_a_late_return_does_not_bar_its_id_…` | An expected failure, with 2 attempts instead of 10 | Weaker, because [B281](bugs/b281-late-return-bars-its-id.md) is open again. Its assertions are the same, and fewer attempts only make a pass harder. 0.5.0 closed that bug by dated references, and removed the test |
| `Deliveries.wait_for_expiry` | Takes a bank | As strict: the default is the former value |
| The plan `run-ends-before-export` | Seed 677 instead of 670 | As strict: the same faults and required mark. `replaced_plans_still_pass` runs an identical copy of the original |
| `test_the_api_serves_tls` | Also reloads a damaged chain | Stricter. It waits for the reload's log line before it checks the result |

The new expected failures were checked for races, by the code:

| Bug | Verdict |
|---|---|
| B281 | Made non-strict. A search that times out gives `unknown` with the same code, so the test could have passed and failed CI |
| B288 | Non-strict. A delayed return only makes it pass |
| B266 | Non-strict, and accepts any exception. So it cannot fail CI, but does not report a broken setup either |
| B286 | Strict, without a race: the request has no body, so no unread data resets the connection |
| B289 | Deterministic: one thread and a simulated clock |

## Tests changed for release 0.5.0

Of the 1,821 test functions of f09f054, 400 names were gone after the redesigns, and about 220 other bodies had changed. A model that had written none of this read those changed bodies, the simulator's invariants and the
stored plans. It compared the deleted names with their authors' reasons, and read old and new code where a loss seemed likely. Most deleted tests of custody, the former archive and payment results were judged by name and reason alone.

### Restored

| Lost or weakened check | Now |
|---|---|
| The simulator no longer read the own bank's stored requests, so two tests of forgeries checked only that one was sent | Each final audit verifies the cached requests, and three tests require all of them. The two of forgeries fail if the fetcher skips its comparison of signatures. The third needs 10 idle seconds, since the run no longer waits for the cache |
| An archive's files are private | It failed: [B380](bugs/b380-shared-archive-directory.md), fixed |
| A hidden batch survives wipes of its ackers in turn (deleted with `partial`) | `hidden_batch_keeps_its_payload_…`, under `coded` |
| The property test of files changed the reference window | Odd seeds change both lifetimes |
| An upgrade keeps the references of blocks after the snapshot, all six positions of a day, and `credit.json` | Restored, also for the sample of version 4, whose positions were taken from its verified answer |
| Pruning keeps the log after the snapshot | `no_watermark_prunes_the_log_after_the_snapshot` |
| A hung archive blocks no read | `hung_archive_fails_one_read_…` |
| Forwarding ends when optimism returns (moved to `coded`, since it failed under `full`) | Both modes. Under `full` the share falls half as fast, and is 0 after 3 s instead of 2 s |
| The unit tests of rules 1 to 4 were gone, and only the samples ran the copy in `migration` | `frozen_ledger_matches_the_model_of_its_release` compares it with 0.4.0's model, under versions 3 and 4. The copy has no queries and writes no snapshots, so the tests of those have no subject |
| The property test of files sent no returns, and no test made the import of an old verdict fail | It sends returns. `test_nothing_is_sent_if_the_ledger_refuses_an_old_verdict` is new |

### Still weaker

| Test | Why that cannot be helped |
|---|---|
| `overload_causes_at_most_one_trial_…` permits four epochs of another protocol | Only a trial tells an overload from a slow protocol. A rule that forbids it under load lets members hide a slow protocol by their load ([B245](bugs/b245-load-during-trials.md)). We tried the old assertion with `leaderless` barred, and the learner made one trial of four epochs there too |
| `request_just_after_the_heartbeats_…` no longer fails without B158's fix | It ran version 3, which no replica executes. We disabled that fix: no receipt was back-dated, and as many requests were ordered twice as with it, four. So later rules keep the promise alone, and the test still checks that promise |
| `a_hole_in_a_segment_…` needs the scrub or a read | A hole changes neither a file's name nor its length, so only reading finds it. In a small history the scrub [comes soon](bugs/b191-deleted-archive-files.md) |
| `test_feed_uses_another_archive_…` allows 240 s instead of 60 s, and has four archives | No test may assert on the machine's speed, and pruning needs a quorum of archives |
| `rejoined_member_is_overdue_…` is gone | So is its subject, the replicated flag of custody. The simulator's `check_rebuilds` requires every block and share up to the loss before such a member reports itself as healthy |
| The property test of files has no results of releases before 0.5.0 | `migration` reads those only through a real cluster's client, which the test's model ledger is not. `test_old_payment_files.py` covers them on real processes |

Four earlier rows are resolved. Each run of `overloaded_executors_…` must reach 90% again; its limit had been lowered after it failed with 2,494 a second, although 32 seeds showed no regression.
`a_reader_reports_a_lost_end_of_the_log` and `padded_quotes.rs` restore the emptied last log file and 0.2.0's padded quotation marks. [B291](bugs/b291-correct-leader-is-barred.md) has a fix and its tests.

### Sound

- **Stored plans.** Fourteen were regenerated with the same required marks, and each original still runs unchanged. Another lost a mark that only `partial` reached. Four plans name `partial`, and so run as `coded`.
- **Features that are gone:** custody acks, holds, substitutes, spot checks, `partial`, results as state, the comparison of archives, and the client's search for late returns.
- **Expectations that follow a new rule:** an undated repeat does not extend a rejection, a gap that no peer fills lowers the margin, and a start resumes at half of the reserve.
- **`permits_gaps`** skips the final audit in three transfer tests, whose blocks the earlier audit did not cover. It also applies to one test of `storage_faults.rs`, and to simulated scenario files.
- **The expected failures of B190, K27's guess and K28** became documented limits.

## History tests deleted since f09f054, and the changes up to f3225776

A model that had not written these changes reviewed them by reading old and new code. It ran nothing.

### Deleted tests

Of the 413 names that are gone, 247 concern custody, storage, pruning, archives, feeds or `partial`. For 122 a replacement is as strict under the new rules, 113 tested a feature that is gone, and 12 lost coverage.

| Group | Replaced | Gone | Lost | Replacements | Features that are gone |
|---|---|---|---|---|---|
| Storage and its archive | 78 | 34 | 8 | Renamed tests; storage's `shares`, `pruning`, `directory` and `segments`; the archiver's `location`, `repair` and `socket`; `migration`'s history tests | Slots, payload files, complete heights, holds, retention by bytes, the indexer, a growing manifest |
| Custody's unit tests | 3 | 34 | 2 | `restart_does_not_hide_missing_shares` | Claims, releases, copies, accusations, substitutes, denials |
| Simulator | 13 | 14 | 0 | `history_repair`, `retention`, `restarted_ackers`, `few_payloads_do_not_prevent_idleness` | Acks, spot checks, copies after a pin; a bank's own requests are now a cache |
| `partial` lanes | 0 | 14 | 0 | | Holders |
| Feeds | 10 | 6 | 0 | `proven_feeds`, `one_of_three_archives_can_neither_falsify_nor_stop_a_read` | Leaf proofs, disputes, trust in the home archive |
| Real processes | 14 | 7 | 0 | `test_archive`, `test_retention`, `test_scrub`, `test_audit`, `test_full_disks`, `test_seeded` | Copies, holds, substitutes |
| Upgrade, models, transfer, chain | 4 | 4 | 2 | `each_weakened_history_rule_…`, `rejoin_voids_the_attestations_…`, `inconsistent_shards_yield_a_proof`, `member_that_began_the_upgrade_without_data_…` | The repair of compact batches, the fill's search delay |

Each restored test failed when the rule that it checks was removed, except the one for an unreadable entry, which records a limit.

| Lost test | Fate |
|---|---|
| `an_archived_copy_is_read_back_…` | Restored as `damaged_upload_is_not_attested_until_it_is_repaired`. An upload is read back once. Damage between that and the pruning is left to the scrub and to other members' archives |
| `a_hung_archive_…`, `hung_archive_does_not_block_the_shutdown_…` | Restored as `hung_location_is_reported_and_does_not_block_the_shutdown`. It failed: before its exit, the archive process waited at least 60 s to save its inventory. That now has a timeout of 5 s. The replica reaches the archive only by a socket with a timeout |
| `a_file_that_hangs_only_the_scrub_…` | Not restored. The shutdown joins no thread. By the code, the status reports such a file after the read timeout of 60 s, which is too long for a test |
| `files_with_numeric_names_are_ignored` | Restored as `foreign_entries_are_ignored_and_replace_no_lost_file` |
| `a_payload_file_without_readable_metadata_…` | **Weaker in the product.** A symbolic link that loops makes the object store's listing of its directory fail, so uploads there stop until it is removed. The error names it, and nothing false is attested: `unreadable_entry_is_named_and_the_upload_resumes_after_its_removal` |
| `a_block_is_archived_with_a_batch_that_lies_many_segments_earlier` | Restored as `a_block_is_sealed_with_a_batch_that_lies_many_log_files_earlier` |
| `request_in_two_batches_of_a_block_is_fetched_from_both` | Restored for the query for receipts. The cache and a feed page fetch from one batch, and a reader asks for the receipt of a row without its remittance |
| `every_deferred_height_is_retried_…` | Restored as `every_pass_reaches_the_lowest_height_…` |
| `a_start_that_waits_for_pruning_fetches_missing_blocks` | The behaviour is gone: pruning waits for no gap, and a full disk fetches nothing (`repair_and_cached_requests_stop_before_the_reserve`) |
| `a_hole_before_the_last_frame_…`, `rejoined_member_is_overdue_…` | Not restored, and listed [above](#still-weaker) |

### B153

The entry called the remaining case impossible, but the fill left evidence unused: agreed segment ids, the header of a key change, and the signers in other sources' certificates. None of this let a forgery in.
It now [uses those three](bugs/b153-history-below-gap.md#evidence-that-the-fill-ignored). The signers of a block's descendants vouch for it too, and are [still unused](bugs/b153-history-below-gap.md#what-remains).

| Change | Verdict |
|---|---|
| Signers and answers count together (1df25d38) | Sound. Every signature is verified first, and a member counts once. `has_current_signers` uses the old committee's threshold, which is safe only while the committee cannot grow |
| One unreadable sector is damage (dcd310ad) | Sound: the log reports damage, a snapshot's certificate fails its digest, and the manifest returns the error. The copy in `migration` keeps the old rule |
| The fixture of `history_gaps.rs` | As strict, except with three sources beside a forger: member 1's answer now suffices alone, so that case no longer needs two equal answers |

### Changed tests

| Test | Change | Verdict |
|---|---|---|
| `distant_lanes_stay_active_across_epochs` | 240 ms instead of 260 ms | Stricter |
| `members_that_delay_only_rounds_…` | One stall instead of up to three, and at most three switches | Stricter |
| `slow_lane_is_dropped_in_one_decision_…` | A slow lane adds 25 ms instead of 10 ms | The value at f09f054. The assertions are the same, but no test has the smaller signal now |
| `run_overload` | The plain count over 12 s, instead of a fitted slope over 6 s | The limits are the same, and the phase's ends count fully again. A dip of fixed length weighs half as much as at f09f054, whose phase had 6 s |
| `encryption_needs_the_keys_…` | An envelope without its payee needs `is_payee_omitted` | Stricter: the input that passed must now be refused |
| Tests of terms, and the outside client | The new flag, and moved imports | As strict |
| `test_restore_reports_each_gap_…` (03ae30bb) | Waits for the payer's archive | Sound: pruning does not promise decoded remittances. The wait has a timeout, and the assertions are the same |
| The client tests' servers (af9cc120) | Reserve the UDP port, and end the previous session's task | As strict: no assertion or behaviour changed |

## T11, T12 and T17: the simulator's checks of storage and progress

A model that had written none of these checks reviewed them.

| Id | Gap | Now |
|---|---|---|
| T11 | After one injected error, any stop that named the data directory was excused. | A running replica may stop only after damage, or with the text of an injected `EIO` or `ENOSPC`. That caught [B604](bugs/b604-open-errors-stop-a-replica.md). |
| T12 | "An intact disk never reports damage" was deleted after it had caught [B700](bugs/b700-crash-reports-damage.md). | It is restored, and without its exemption after injected errors. |
| T17 | Seed 5202695 failed because a failed open counted as damage, which only one of two checks excused. | The product waits for a descriptor instead, so neither check has an exemption. |
| T17 | Seed 5206361 required the archive of a member whose first attestation its own replica had not executed yet. | A rebuild requires it if the member had attested before its loss. `check_margins` covers a later attestation. |
| [B1090](bugs/b1090-simulator-expects-a-logged-rejoin.md) | A log could advance without its rejoin record while the marker was ahead. | The missing record is accepted only if the log has not advanced. |
| T17 | One sample in which all replicas were ready ended the recovery. | They must stay ready for as long as they took to become so, up to 5 s, and the message names the unready ones. |

## T13 to T16: lost checks, and tests that depended on the machine

A model that had written none of these tests listed them at 50cf523a, and other models changed them.

**T13.** B600, B603 to B605, B700 and B701 have fixes with tests. So have parts of B153 and [B601](bugs/b601-feeds-fall-behind.md), whose entries say what remains.
[K23](bugs/k23-overload-stall.md) has a partial fix, and an expected failure in virtual time. No test shows [B602](bugs/b602-slower-tail-on-hosts.md), since the simulator does not.

**T14.** The property test of payment files runs 400 seeds again, and has the control `rows_are_paid_twice_without_declarations`.

| Id | Lost check | Now |
|---|---|---|
| T15 | B1: the others prune with one archive | `test_only_archive_of_waived_blocks_has_no_margin` |
| T15 | B191: the default scrub | `test_default_scrub_soon_finds_damage_in_a_small_history_and_its_states` |
| T15 | B249: a resend with a new date | In `test_an_expired_instant_payment_gets_its_first_result` |
| T15 | B289: a source that lacks its files for a while | `test_margin_is_low_until_a_source_has_the_shards_again` |
| T15 | The payee's backlog lowers no margin | `test_slow_payee_…` checks every member's health after each file |
| T16 | The secrecy of a block's salt | `a_terminal_gets_neither_the_salt_of_a_block_nor_its_inputs`, for nine kinds of query |
| T16 | `check_feeds` ignored foreign rows of the lab's load | It rejects them, and a test gives it one |
| T16 | `receipt-in-the-last-tick.json` passed without its fix | `no_replica_runs_in_the_tick_that_finishes_a_run` fails without it |
| T16 | The upgrade tests had no direct writes | Only the test that damages a running log lacks them |
| T16 | `rewards_correct_the_replay_of_leaderless_…` had gained 30 ms | Its reports claim a jitter that predicts those 30 ms, so without them the error is halved, and the test fails. It now also runs without both |
| T16 | `stall_us` of full disks; the first audit and the `status` of an import; a lower bound in `test_restore_reports_each_gap_…` | Restored. The lower bound is one, because the test cannot choose the lanes |
| T16 | `run_overload` had 12 s, and outdated capacities | 6 s. The links' capacity is 2,350 instead of 1,950, and the interfaces' 1,700 instead of 1,400 |

| Dependence on the machine | Now |
|---|---|
| Below 8 GiB of free space, replicas stopped repairing | The harnesses set `reserve_bytes` to at most 128 MiB. The tests of a full tmpfs keep the default's value |
| `lab_smoke` was meant to run alone, but nextest ran it beside all others | It takes every thread, after them |
| Two tests of `lab_run` had 10 and 6 s until `--start-at` | 60 and 30 s. Their faults and assertions are the same |
| The back office skips the closes that it is late for, and one day deletes nothing | A run with under three days is repeated for longer. Every run must pass the other assertions |
| `lifetimes.rs` had to pay within 5 s | A setup that misses its lifetime is repeated with new references, up to ten times |
| The dashboard's tests failed on a warning of a slow disk or a high latency | They accept those two, but only from their thresholds on, and `test_speed_warnings_follow_the_charted_figures` requires each stated figure in the samples. No test can require a fast machine |
| A detached client had 500 ms to read its notice | The test waits until the client has closed its socket |
| `net_positions_include_…` asserted nothing after a slow call | It repeats the call until one is fast, and fails otherwise |
| `test_restore_reports_each_gap_…` failed with 11 missing requests instead of 10, when one was in two batches | It allows one more for each such request, and is exact without any |

## Tests that the fixes of K16 and B922 had weakened

A model that had written none of those changes restored them, and another read the result. It found them as strict as in 0.5.0, but for the two exceptions that the table explains.

| Test | Gap | Now |
|---|---|---|
| `owners_that_crash_during_a_send_…` | A `leaderless` run with two view changes was repeated at another time | Nothing is repeated. Six crashes across an epoch may each cost one view change. Only if the owners have signed round headers of two epochs during the send may each of those have one, and most crashes must be outside such a handover. The original crash was outside one by chance. |
| `recovery_time_does_not_depend_…` | One of three start times had to cause a view request | Each start time also runs with a certified batch that waits, and must then request views to the end. The original run had such a batch by chance. |
| `test_a_timeout_is_not_taken_for_unpaid` | It ran only `fixed:zyzzyva`, and could repeat its pause | It runs the default policy again, and `fixed:pbft` without any repeat. A speculative protocol still needs the repeat, since [B922](bugs/b922-speculative-statuses.md) forbids a status from an uncommitted block. |

K16's fix had also shifted the six plans without coverage marks. All six pass, and each was run with its fix removed:

| Plan | Still fails without its fix | Now |
|---|---|---|
| Seed 921840 | Yes, by a stop at a page of the snapshot | |
| Seed 970017 | Yes, by a replica that stays unready | |
| Seed 6100114 | Yes | It requires a mark |
| Seed 5202695 | No | Another seed of its faults does, and requires a mark |
| `crash-between-renames-of-a-pair` | No | Another seed and instant of the crash does, and requires a mark |
| Seed 5206361, which corrected only a check | No | None of 75 other seeds needed that correction. One found [B2500](bugs/b2500-first-attestation-hides-a-gap.md). |

The earlier forms still run.

## Tests of returns and lists changed between 555aa2a9 and ea04f8cb

A model that had written none of these changes read each of them.

| Test | Change | Verdict |
|---|---|---|
| `test_a_return_debits_no_transfer_without_a_reference_…` (B1073) | Expects `RJCT NOOR` instead of `PDNG`, for three ids, and also runs them as files | As strict on the debit. The position's entry is the evidence for the rejection. But nothing checked that it is final. New: the corrected return under the same `RtrId` is not paid |
| `test_a_return_may_state_its_own_id_for_a_transfer_without_a_reference` (B1037) | No longer expected to fail, but its return gained the original amount | Narrower: its first input now gets `RJCT`, which B1073 records as a cost, and its test covers |
| `test_a_return_may_state_its_own_transaction_id_…` | Lost the case of a transfer without a reference | Sound: that case is the previous row's test |
| `test_a_return_that_settled_under_another_name_…` | `ACSC` instead of `PDNG RC01`, and more names | Stricter. A return that was never sent must still be `PDNG` |
| `test_an_enquiry_by_a_transaction_id_…` | A rejected payment is `PDNG` if only its message is named | Sound: the ledger has no message of it. A new case without one still requires `RJCT` |
| The tests of B814, B1007, B1035 and B1091, and `test_a_date_tells_two_credits_apart` | Expected failures became tests, or gained cases | Stricter |
| `list_vectors.rs` (B812) | Skips the new claim | As strict: no expected line changed |
| `an_expired_list_shows_no_reference_…`, `an_expired_list_is_not_paid_…`, and the two tests of a killed run (B812) | The pruned height or the faulty request is one later | As strict: the same rows are pruned or lost |
| `nothing_is_sent_after_an_interrupt_…` (B812) | None, but the claim moved its interrupt from the first row's signature to the declaration's | **Weaker.** Restored, with the same 1.5 s after the interrupt. It now asserts which requests preceded it |
| `an_interrupt_ends_the_wait_for_a_declaration` (B812) | None, but its lost request became the claim | **Weaker.** It now loses each request before the rows in turn |

## Tests changed between ea04f8cb and ae971688

A model that had changed none of them read every changed test, and found six weaker. A third model made these repairs.

| Test | Gap | Now |
|---|---|---|
| `the_later_of_two_declarations_…` | It no longer reached the check of a shared row's date. | A new test has a killed copy with a shared row. It was not run without that check. |
| `no_payment_is_made_twice_or_misreported` | Its interrupts came within 60 ms, and a first run's new claims took most of that. | They come within 120 ms. |
| `test_a_message_outlasts_a_move_…` (B1044) | It gained waits, which hid a remaining case. | The former sequence is an expected failure again, and the README lists it. |
| `test_oldest_block_of_a_restored_member_…` | It dropped the restored member's margin. | It asserts all four. |
| `test_the_normal_spelling_of_an_id_…` (B1034) | It lost the transfer without a remittance. | It has both kinds. |
| `test_cluster_continues_from_old_copies_…` | It waits for equal heights before the copies. | The wait is gone. As the manual says, a copy is restored again only if its replica has gained a block, and a second case always has such a copy. |

### A second reading of those repairs

A model that had written none of them compared each of the first five with the test at ea04f8cb, and also read B2002 and B2003. It made the two changes below, which have had no further reader.

| Test | Verdict |
|---|---|
| `a_killed_copy_does_not_take_a_shared_row_…` | As strict. It alone of its file's ten tests fails without the check of a shared row's date. |
| `no_payment_is_made_twice_or_misreported` | **Was weaker.** Twice the range at the same probability halved the interrupts in each millisecond, and so in a rerun, which sends no claims. The probability is now 0.2 instead of 0.1, and the 400 seeds and the control pass. |
| `test_a_message_outlasts_a_bic_…` (B1044) | As strict, by reading: the former sequence, with the former marker that is not strict. |
| `test_oldest_block_of_a_restored_member_…` | As strict, by reading: four exact margins, and every member healthy. |
| `test_the_normal_spelling_of_an_id_…` (B1034) | Stricter, by reading: the former case without a remittance must now pass. |
| `idle_cluster_proves_an_expiry_…` (B2002) | As strict. It only skips a status from which no expiry can be computed. |
| `an_audit_waits_for_the_block_of_a_stored_key_change` (B2003) | **Was weaker.** It discarded each home whose audit passed, so an audit that wrongly passed most homes could pass the test. With up to 600 ms for each sync, bank 0 had also signed its last block in none of ten homes. The setup now retires a key that has signed the last block, and the first audit must exit with 5. |

The tests of [B4300 and B4301](bugs/b4300-b4301-tests-on-a-slow-disk.md) changed afterwards.

## Tests changed for slow disks, and the last fixes

A model that had changed none of them gave these verdicts, by reading only.

| Test | Verdict |
|---|---|
| `a_terminal_gets_neither_the_salt_of_a_block_nor_its_inputs` (B4301) | As strict. It searches every page, with and without remittances. |
| `idle_cluster_proves_an_expiry_…` (B4300) | **Was weaker.** It could pass through the heartbeat after 30 s. The simulator's test covers neither the asynchronous client, `wulan lookup` nor the node, so a command that gave up before the replica's hold of 2 s passed both. |
| The expected failures of B2604 and B1022 (d8dd8459) | As strict. Both require the exact former values. |
| `no_payment_is_made_twice_or_misreported` | As strict. 0.2 in 120 ms equals 0.1 in 60 ms, and the assertions of coverage are unchanged. |
| `an_audit_waits_for_the_block_of_a_stored_key_change` (B2003) | As strict. The first audit must exit with 5 without a retry. The retired key is no longer always the auditor's own. |

Another model then made these changes, which have had no second reader.

| Test | Change |
|---|---|
| `idle_cluster_proves_an_expiry_…` | An attempt counts only if its first lookup is final or has lasted for the hold of 2 s, and the proof arrives within 20 s of the idle ledger time, before its heartbeat. Any other attempt is repeated with a new expiry. A slow disk cannot shorten the hold. It fails if the replica does not hold the lookup. **It is still weaker than the first version:** with a replica that holds the lookup but orders no block, it passed after 17 s in two runs, through a block whose cause we did not find. Only a short deadline tells that from a slow disk, so the simulator's test covers that case. |
| `a_list_id_protects_rows_that_were_paid_under_different_tag_keys` (B4903) | It expected a new list to proceed although its first row had run under its id with another date, against the manual. It now requires that refusal, and then the former results with `--repeat-list`. |
