# B920, B923: reports that are not reproduced yet (open)

A model that reviewed release 0.5.0, and had not written it, collected these from the project's own records. None has been reproduced or refuted, so none has a test.

| Id | Report | What has changed since |
|---|---|---|
| B920 | `production-day.toml` ran out of memory after 24 minutes, and its record was never checked. | [B600](b600-history-writer-falls-behind.md), [B601](b601-feeds-fall-behind.md) and [B881](b881-unsent-replies.md) could each have caused it. The scenario has not run again. |
| B923 | With 31 replicas, 403 reads stalled once, and two checks of the lab failed whose messages were not kept. | |

One of three runs of `scripts/measure_gateway.py` with 0.6.0 also failed, on a host that was short of CPU time. The script then discarded the error's text, and now prints it. See [the cost of 0.6.0](../cost-of-0.6.0.md).
