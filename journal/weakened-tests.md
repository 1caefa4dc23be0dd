# Tests that could not see a bug

A review listed these tests. A model that had written none of them compared each with its promise.

| Id | Gap | Now |
|---|---|---|
| T4 | The lab's checker accepted `too_many_key_changes` once f members had ever replaced their keys, and the simulated operator gave up | The simulator checks each such rejection against the executed batches. Under rules version 4 the operator suspends the blocking member, and the rotation must complete. Without the fix of K15, 6 of 700 seeds failed, and so did `rotation_completes_after_the_member_with_unused_keys_is_suspended`. |
| T5 | The outside test discarded every violation of the service bound | `test_every_probe_to_a_correct_replica_is_served` fails for an unserved probe, unless its replica was restarting. |
| T8 | No seed had a clock jump before the first block | Half of the seeds with a jump of fewer than half of the clocks start with it. Removing the sampler's condition was not enough: faults began only after the first batches, so even a wrong majority passed. That case is now an expected failure of [K16](bug-k16-wrong-majority-clocks.md). |
| T9 | Two link tests passed without IPv6 | They fail without `::1`. |
| T10 | The outside checker had never read the product's proof of an inconsistent encoding | It verifies six, and rejects each with a changed byte. A Rust test keeps them equal to the product's output. They come from the library, not from running replicas. |

Sampled seeds also still ran rules version 3. Six of seven now run the latest version.

Three exceptions remain:

- **T5 ignores a served probe's latency.** It depends on the test machine's load. The simulator checks the bound in virtual time, and
  `python3 -m outside check` in real time.
- **The checker of real runs keeps the looser rule of T4**, because exported histories have no batches.
- **Under rules version 3 the simulated operator still gives up**, because those rules cannot change.

T1 is restored ([K19](bug-k19-empty-rounds.md)), T2 keeps its check after the fault bound was exceeded, `tests/history` covers T3, and
the two bounds of T7 are expected failures (B116). T6 is open: nobody has checked that regenerated plans fail without their fixes. The plans that
0.4.0 regenerated are kept in `replaced_plans/`.

After T4, two of 4,000 seeds stalled: the simulated operator kept asking to move the replica of a bank that it had suspended. It now accepts that rejection.

The simulator's and the learner's suites run rules version 4. In one run with version 3, four tests failed. Two show the thrashing that only version 4 fixes.
The other two were no regressions. Under version 3 each replica now advertises version 4 at its start, which shifts the schedule, and both tests had passed by chance.
Both now run under both versions.

| Test, under `hotstuff2` | Seeds that fail it at 399ce94, and under version 3 at 30c61af | Cause | Change |
|---|---|---|---|
| `owners_that_withhold_shards_and_report_false_votes_stop_no_protocol` | 4 and 5 of 30 | A stall in the first epoch, whose view timeout exceeds a second | [K20](bug-k20-shard-recovery.md) shortens it. Two of the 30 still fail, with two faulty leaders in a row. |
| `latency_beside_a_dead_replica_settles_near_its_healthy_value` | 8 and 11 of 16 | Its guard demanded a view change, but skipping a dead member in a rotation counts as none | For that protocol, the guard now demands that each dead replica was still in a rotation. The bounds are the same. |
