# B1575: An activation passed just after a member had gone back

**Found by.** A model that tested the operator's tools and had not written them.

**Symptom.** A member restarted with 0.5.0, and the status showed its version 5. The proposal for version 6 still passed, and that member exited. The same lag rejected a proposal just after the last upgrade.

**Cause.** The common version is computed only when an epoch ends. That is execution under rules version 5, and cannot change.

**Fix.** `admin submit` first waits, by ordered reads, until the current epoch has ended. A refusal at admission would not do, since the terminal would fail over to the member of 0.5.0.

**Cost.** Up to one epoch, and a few balance reads. A program that submits the proposal itself does not wait, and a member can still go back while the command runs.

**Test.** `an_activation_is_not_ordered_in_the_epoch_in_which_its_command_starts`.
