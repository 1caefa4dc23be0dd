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
