# B116: the learner tries `partial` on busy links (open)

**Found by** a model that restored the bounds of two tests, which d95e19e and 6e0b5cd had weakened (T7).

**Symptom.** With a scarce CPU, `learned` changes from `coded` to `partial` although that takes 60 to 69% of the links. If it saves no CPU time,
the learner returns within four epochs. The original tests allowed no such epoch. It costs latency in those epochs, and nothing else.

**Cause.** Since d95e19e the mode follows predicted queueing, not fixed thresholds. The prior is that `partial` verifies 42% of the signatures,
and that links have no backlog below 80%.

**Why it stays.** We tried no fix. Hosts on which `partial` saves nothing and hosts on which it ends the overload send the same reports until it has run.
So a rule that meets the old bounds keeps the second kind overloaded for good. Choosing between the two needs measurements on separate hosts.

**Tests.** `partial_is_never_tried_on_busy_links` and `overload_causes_no_trial_of_partial` have the original bounds, and are expected to fail.
The weaker versions remain, and bound the trial.
