# Payloads that were never regained

## Problem

At 6ad88cc, 19 of 200,032 seeds ended with a replica that lacked a payload which its peers could supply. We printed each failure's
repair queues, open fetches, stored forms and faulty members.

## Was anything lost?

The payload that the check named was recoverable in all 19. But in 17, the correct members could no longer supply *other* payloads. Each of those losses came
after more than f members were Byzantine or rebuilding at once, at a fault margin below zero.

The simulator caused that. Its adversary counted a wiped member only until it voted, and its operator rotated onto empty disks at any time. The check for
lost payloads then switched itself off without a sign. It also counted a twin as two members, so it was off in every run with a twin at n = 4.
Now even seeds wait for rebuilds, and the mark `payload_faults_exceed_bound` counts the exempt runs. Odd seeds still exceed f, since that found the first two causes.

## Causes

| Seeds at 9d5b2bc | Cause | Fix |
|---|---|---|
| n = 4: 22866, 23836, 27390, 49146, 49205, 55675, 65565, 70825, 73550, 90436, 95206; n = 7: 28776, 29351 | A retried request was in two batches of one block. Its payer or payee asked only for the first, which was lost. Queries did the same. | Each batch with the request is asked for it |
| n = 4: 12202, 36571, 59620, 95940 | A round stored nothing until every peer had been asked for every lost payload. A holder that answered "none", or a silent peer, was in back-off for 3.2 s after each request. | "None" causes no back-off. A fetch ends after 5 s without progress, and its retry starts at another payload. |
| n = 7: 52336, 75790, both within f | After damage to its log, a replica executed a block again, now with the owner's full form, and so queued no fetch. Reads still returned the shard form from before. The real store had that order too. | A read returns the most complete form |

Reading the code found two more, which no seed had reached:

| Cause | Fix |
|---|---|
| One faulty owner could deny a payee its copy for good. It was asked first in every round, and its forged signature showed only after the round. | The answer must have the signatures of the own shard form, which also spares their verification |
| With more than 512 failing heights, only the highest were retried. | Retries continue below the previous one |

Each fix has a test that fails without it. Our first guess, an inconsistent encoding, was wrong in all 19.

The failing plans with other seeds are a sharp test: before the fixes a payload stayed missing in 29 of 200 such runs, and afterwards none of 1,000 failed.
Neither did it in 9,600 sampled plans under `coded` or `partial` with at least two disk losses. One of those stalled in the simulator's own probes, on a healthy cluster.

## The speed of a rebuild

Three simulated days of `fixed:zyzzyva:coded` at n = 7 (3002, 3004 and 3010, at a rate scale of 0.02) failed the final check: the largest bank still lacked payloads after 60 s.
Rates that follow the load fixed all three. But the scaled simulator hides every limit that does not scale. So we also ran n = 4 unscaled, at 20,000 requests
a second, stopped one member for 10 s, and ended the load at its return. One run each, in virtual time:

| Seconds until the run's final check passed, at least 5 | Round trip of 10 ms | 200 ms |
|---|---|---|
| A fixed 20 MB/s | 15.5 | Over 65 |
| Rates that follow the load | 9.5 | Over 65 |
| And the changes below, which were measured only together | 6 | 21 |

- A peer got one request of 256 KB in each round trip. It may now have 30 ms of the spare rate in flight, which at saturation is still one request.
- A round read at most 4 MB and fetched 16, every 200 ms. It now grows to 32 and 64 MB with the spare rate, and a backlog skips the interval.
- The history fill fetched the metadata of 64 blocks, then their batches. A window of 256 overlaps the two.
- A larger round would outlast the owners' deadline on a slow link, and decode everything at nine times the bytes. Owners now keep their turn at the guaranteed rate.

## Copies after the outage at market close

Scaled runs of that outage still lacked a payload 60 s after the load. We printed each replica's queues, load, rate and requests, and found three causes.

| Cause | Also unscaled? | Fix |
|---|---|---|
| Repair traffic counted as load. On an idle cluster the largest bank settled at a load of 25% and 40 MB/s, of 128. | Yes | Below 75%, the load excludes the part of repair, estimated from the bytes of payloads and of executed batches |
| A request asked for 256 KiB at any rate. At a scale of 0.02 the response stands for 13 MB, and its queue counts as saturation. | With a lower guaranteed rate | At most 66 ms of the guaranteed rate, unless the spare rate allows more |
| A scrub round read 4 MiB, and then paused for that at the rate of the moment: 100 s under load at a scale of 0.01. After a restart only the scrub finds the copies that were missing before the snapshot, so every other queue was empty. | With a lower guaranteed rate | A round reads at most 1 s of the rate |

Virtual seconds from the end of the load until the final check passes, one run each. The first column is
`copies_that_a_burst_deferred_are_fetched_at_the_rate_of_idle_links`. The others are a 27 s outage scenario at n = 13 on `standard-frames.toml`.

| Fixes | n = 7 | 100,000/s, scale 0.02 | 112,000/s, scale 0.01 |
|---|---|---|---|
| None | 56.4 | 33 | Over 60 |
| Only the load | | 21 | |
| All but the load | 15.0 | | |
| All but the request size | 12.1 | | |
| All but the scrub | 46.8 | 16 | 19 |
| All | 8.2 | 16 | 19 |

At n = 13, the p99 of the burst and of the outage went from 430 and 506 ms to 490 and 483 ms, and from 635 and 635 ms to 635 and 639 ms.
We rejected a steeper curve of rate against load without running it: it would also multiply the rate beside a moderate load of payments.

**`close-outage.toml` at n = 31 and a scale of 0.02 still fails.** The largest bank now has its copies within 44 s of the load's end. But returning
member 1 lacks its shares of 1,026 blocks after 60 s, and completes about 26 a second. The background rate bounds it: it is charged 104 MB/s for whole batches,
and receives 35 MB/s. Charging only a share's bytes is untried. Under load that would triple the owners' encoding for a rebuild, so it needs a measurement of the return's latency.

## Known weaknesses

- A share is charged the bytes of its whole batch, so a rebuild of shares uses under half of the background rate on the links.
- After a restart, `payload_backlog_blocks` omits missing payers' and payees' copies until the scrub has found them.
- After a real loss, each member that lacks its share stays `missing_payloads` until the block's retention ends. No command accepts a loss.
- Payers' and payees' copies are not served to peers, so they repair no loss.
- The history fill has one request for metadata in flight.
