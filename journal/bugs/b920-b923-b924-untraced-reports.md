# B920, B923: reports that are not reproduced yet (open)

A model that reviewed release 0.5.0, and had not written it, collected these from the project's own records. None has been reproduced or refuted, so none has a test.

| Id | Report | What has changed since |
|---|---|---|
| B920 | `production-day.toml` ran out of memory after 24 minutes, and its record was never checked. | [B600](b600-history-writer-falls-behind.md), [B601](b601-feeds-fall-behind.md) and [B881](b881-unsent-replies.md) could each have caused it. See the runs below. |
| B923 | With 31 replicas, 403 reads stalled once, and two checks of the lab failed whose messages were not kept. | |

One of three runs of `scripts/measure_gateway.py` with 0.6.0 also failed, on a host that was short of CPU time. The script then discarded the error's text, and now prints it. See [the cost of 0.6.0](../cost-of-0.6.0.md).

## Runs of 0.6.0 on a shared machine

None of these counts as a run of its scenario. They used ea04f8cb on 32 cores, with data on tmpfs. Builds and other clusters competed for the cores, although the lab had a higher priority.

| Run | Result |
|---|---|
| `production-day.toml` at 8,000 a second | The lab got about 17 cores, and the load generator fell behind: it sent about 5,300 a second. After 21 minutes a status request of the lab timed out, which ends a run. The check found no other violation in 5,946,135 receipts, and no request that was sent was refused or unanswered. |
| The same with 7 members at 1,920 a second, and short phases before `sabotage` | Every request of `sabotage` was saved, and the run failed in `outages`. With seven members the audited one is paused too. Its gap was filled, the audit started again at block 1, and the lab had deleted that block. With 31 members the audited one has no fault. |
| `production-close.toml` at up to 24,000 a second, with every feed, a retention of 20 s and one member's segments written at 3 MB a second | The lab got about 16 cores. The cluster saved about 5,700 a second at the peak, and refused the rest. The ten killed members voted again after 13 to 34 s. The check passed with 1,758,956 receipts. |

The first run was sampled 75 times between minutes 8 and 21:

| Sum over all 31 members, GiB | First | Last | Range |
|---|---|---|---|
| The replicas' memory | 22.9 | 23.3 | 22.9 to 23.3 |
| Their data directories | 20.3 | 22.4 | 16.9 to 25.9 |
| The archive processes' memory | 4.7 | 6.3 | 3.5 to 9.6 |
| The archives | 7.5 | 9.8 | 4.5 to 13.6 |

So the scenario takes about 60 of the machine's 126 GiB at 5,300 a second, and half of that is files on tmpfs. The lab deletes a day from the archives only after its audit, so each delay of the back office adds to them.
That could explain B920, which ran at 12,000 a second, without a leak. It is not shown: this run ended where `sabotage` began, and B920's growth came in that phase.

## Runs of 0.6.0 on cores of their own

These used 50d3bd65, with data on tmpfs. Neither is a run at half of the machine's capacity.

| Run | Result |
|---|---|
| `production-day.toml` at 4,800 a second on 22 cores | Every request of the first 20 minutes was saved. The run failed in `sabotage`: the audited member still lacked its share of 175 batches when the audit's 120 s ended, about a minute after `withhold_data` did. The check found no other violation in 6,192,440 receipts. |
| Its `sabotage` between short phases, with 13 members at 3,200 a second, beside builds | Every request was saved, and the check passed with 1,262,526 receipts. Five correct members were sampled every 4 s, and none lacked shares of more than 14 blocks. |

Both were short of CPU time. Below 10,000 a second the lab gives its load no priority, and the load was up to 119 s and 371 s late. So the failure is not traced: the repair may have been starved, or be too slow with 31 members.

In the first run, a member's mean disk use rose from 405 to 781 MB between `tables_fill` and `sabotage`, and the largest memory from 851 to 1,060 MB.
[B810](b810-uetr-settles-again.md)'s retained records, at 61 bytes each, account for about 320 MB of the disk. At 12,000 a second they would take 62 GB for all members (computed), so the scenario probably no longer fits on a tmpfs of this machine.
