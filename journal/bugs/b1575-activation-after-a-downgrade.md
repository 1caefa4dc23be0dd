# B1575: An activation passed just after a member had gone back

**Found by.** A model that tested the operator's tools and had not written them.

**Symptom.** A member restarted with 0.5.0, and the status showed its version 5. The proposal for version 6 still passed, and that member exited. The same lag rejected a proposal just after the last upgrade.

**Cause.** The common version is computed only when an epoch ends. That is execution under rules version 5, and cannot change.

**Fix.** The client first waits, by ordered reads, until the current epoch has ended. At first only `admin submit` did; the wait is now in the one path by which the commands, Rust and Python send a request. A refusal at admission alone would not do, since the terminal would fail over to the member of 0.5.0.

**Cost.** Up to one epoch, and a few balance reads. A member can still go back while the request is in flight, as it can just after the activation.

**Terminals that do not wait.** An HTTP terminal and one of 0.5.0 do not, and an SDK only for [half of the validity](b3101-activation-expires-in-long-epoch.md).
A replica now refuses an activation as `busy` while only the outdated common version permits it. That protects an HTTP terminal, which does not fail over. It changes no execution, and ends with the epoch.

**Still open.** A replica of 0.5.0 admits the proposal, also from a terminal that fails over to it, and rules version 5 then fix its outcome. No replica of 0.6.0 can stop that:
to withhold its acknowledgement would stop that member's whole lane, and to reject the entry would fork from 0.5.0.

So does a replica of 0.6.0 that has yet to execute the member's return (B5102, found by a model that tested this fix and had not written it). With 200 ms of delay towards that replica, the member exited in 3 of 4 attempts.
A check at admission always leaves that interval, and no further fix was tried.

**Test.** `an_activation_is_not_ordered_in_the_epoch_in_which_its_command_starts`, and `replica_orders_no_activation_before_the_epoch_of_a_downgrade_has_ended`, which fails without the refusal.
`unforced_proposal_in_the_epoch_of_a_downgrade_stops_no_member` bypasses the admission, and is expected to fail.
