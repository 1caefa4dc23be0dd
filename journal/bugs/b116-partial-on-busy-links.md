# B116: the learner tries `partial` on busy links (partly open)

**Found by** a model that restored the bounds of two tests, which d95e19e and 6e0b5cd had weakened (T7).

**Symptom.** With a scarce CPU, `learned` changes from `coded` to `partial` although that takes 60 to 69% of the links. If it saves no CPU time,
the learner returns within four epochs. The original tests allowed no such epoch. It costs latency in those epochs, and nothing else.

**Cause.** Since d95e19e the mode follows predicted queueing, not fixed thresholds. The prior is that `partial` verifies 42% of the signatures,
and that links have no backlog below 80%. It applied even while the rewards showed that no request queued.

**Fix.** Under rules version 4, neither a decision nor a lane starts `partial` while no request queues and it would take over half of the links.
The test is `partial_is_not_tried_on_busy_links_while_no_request_queues`. If the load then rises further, `partial` waits for a decision that sees the queue.

**What stays.** Both original tests are still expected to fail. No promise demands what is left of them.

| Test | It demands | Why not |
|---|---|---|
| `partial_is_never_tried_on_busy_links` | Its first bound now holds. It then demands `partial` at 80,000 requests a second. | Its hosts have by then run at 95% of the CPU for 20 epochs without a queue, and save nothing under `partial`. The learner has raised its limit, as the manual says. |
| `overload_causes_no_trial_of_partial` | No `partial` in 40 epochs of an overload | Hosts on which `partial` ends the overload send the same reports until it has run. A deterministic learner that passes keeps those overloaded for as long. |

`partial_ends_an_overload_of_the_cpu_although_it_makes_the_links_busy` has those other hosts, so it and the second test cannot both pass. We also tried
the rule without its condition on queueing. That test then failed, and so did `overload_causes_neither_a_trial_nor_a_return_to_full`.

**In 0.5.0** `partial` replication is [gone](../agreed-retention.md), and this bug with it.
