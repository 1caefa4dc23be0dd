# B4500: closures added up, and stopped ledger time for good (fixed under rules version 6)

- **Found by** a model that tested the rules and had not written them, as a lead from [B3100](b3100-overload-closes-correct-lanes.md). A unit test and the simulator confirmed it; it did not run on real processes.
- **Symptom.** With half of the lanes closed, ledger time stopped. Requests moved it for one more minute, and after that nothing executed and no closure ended.
- **Cause.** Only ledger time ends a closure, and it follows the median lane. A closure outlasts its fault, by hours for an excess, so two of four members could be closed although they were never faulty together.
  A `cluster_window_bytes` that gives a lane over 128 MiB can also close correct lanes for their excess.
  So can hours of a pending jump at a full quota, since only ledger time drains the heartbeats' excess. Both were only read, and can still close up to f correct lanes for a time.
- **Refuted.** Up to f closed lanes stop nothing, in any mix of forks and excess. The lower drain closes no correct lane with the default window while ledger time advances: above its limit it stores at most 30 KiB a second of the 39 that 31 banks permit, or 7.3 of 12 with four (computed).
- **Fix.** Under version 6, no lane is closed while f others are. A forked lane then only starts an incarnation, and its member is barred from leading. Runs with at most f closed lanes execute as before.
- **Rejected.** A median of the open lanes lets a minority of fast clocks move ledger time. Reopening the earliest closure for a new one makes two lanes with equal debts swap in every block.
- **Cost.** While f lanes are closed, nothing limits the excess of a further violator. A closed lane also still counts as a fault: beside one, a second member of four that is down stops ledger time until it returns.
- **Tests.** `ledger_time_advances_while_up_to_f_lanes_are_closed_for_any_causes` has every mix for 4, 7 and 31 members. `at_most_f_lanes_are_closed` and `ledger_time_advances_after_two_lanes_have_forked_in_turn` fail without the fix.
  `ledger_time_advances_after_half_of_the_lanes_have_forked_under_version_5` is expected to fail. 300 new seeds of the simulator passed.
