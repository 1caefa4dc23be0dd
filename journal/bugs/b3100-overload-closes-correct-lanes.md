# B3100: an overload at the quota closed correct lanes, and stopped the ledger

- **Found by** a model that tested the rules on real processes and had not written them.
- **Symptom.** After 150 s of overload at a quota of 10 MB with a retention of 1 s, three of four lanes were closed. Ledger time stopped, so no closure ended.
- **Cause.** What a lane has in flight at its limit counts as excess. The allowance of 256 MiB covers that once, but it recurs after each pruning. [B1022](b1022-one-lane-fills-quota.md)'s lower rate had made less load suffice.
- **Fix.** Under rules version 6, space that a lane gains pays for its excess first, so a correct lane never has more than one window of it. Under any rules, an owner seals no requests above half of the allowance.
- **Rejected.** Forgiving the excess below the limit gives a faulty lane 256 MiB for each pruning. Closing at most f lanes still closes correct ones.
- **Cost.** A repaid excess counts twice in `retained_bytes`, until it is pruned. Under version 5, such an overload slows a lane to 256 KiB/s instead of closing it, and replicas of 0.5.0 keep the bug.
- **Test.** `correct_lanes_that_overshoot_after_each_pruning_stay_open` runs both versions, and fails without either part. The finder's script passes for 330 s.
