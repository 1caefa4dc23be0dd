# B601: feeds fall behind at 31 members

Two runs at 6a9eab24 showed it.

- On 31 hosts with every bank's feed, the worst feed's p99 was 1.4 s at 60,000 transfers a second, where the payers had 0.27 s. At 120,000 it was 6.0 s, and grew. The payers were no slower than without feeds.
- `production-day.toml` ran at 12,000 a second on 24 saturated cores. Disk use stayed at 33 to 41 GB for 20 minutes. During the sabotage by ten members it rose to 59 GB, mostly in the archives, whose segments the lab deletes
  only after it has verified them. The load's logs show feed queries refused as `busy`. The run was stopped after 24 of 46 minutes for lack of memory, and its record was not checked.

## Fetches at the repair rate (fixed)

**Found by** a model that tested the limits of 0.5.0 and had not written it. With seven members on busy cores and the payee's replica down, a feed of 12 MB a second got 4.5, and lagged by 18 s after 30 s.

**Cause.** The remittances that a query lacks were fetched at the background rate, which is 4 MB a second from 75% of the CPU or the uplink on. The payee's own replica takes that path too,
for the copies that a busy owner omits and the blocks that its cache skips.

**Fix.** Each executed coded transfer adds twice its bytes to an allowance of both banks, up to 32 MiB. A query that fits its bank's allowance does not wait for the background rate. Any other query does, as before.

| Other design | Why not |
|---|---|
| No limit for queries | One terminal could read old blocks at the rate that all peers serve together |
| A higher rate for the cache | It helps only the own replica, and a follower asks before the cache has fetched |

**Cost.** A bank's readers can make each replica fetch twice that bank's traffic. Execution updates two counters for each coded transfer; that was not measured.

**Tests.** `reader_keeps_up_with_credits_above_the_background_rate` runs in virtual time. Its control, `reader_without_payments_gets_only_the_background_rate`, takes the former path and gets a third of the blocks.

## A saturated owner (fixed)

**Cause.** A saturated owner served all peers together 12 MB a second (`min_served_bytes_per_s`), whatever its lane carried.

**Fix.** For responses of single requests, members share twice the rate of the owner's coded batches on top of that. Those are the copies for both parties, which a busy owner omits.

**Rejected.** Decoding from other members' shards while the owner is slow: it takes three times the packets, from members that are as busy. Not built.

**Cost.** Readers, or one faulty member, can make a saturated owner send that much more. If its uplink is the limit, its lane then carries less, and the excess is forwarded or refused. That was not measured.

**Test.** `reader_keeps_up_with_credits_above_the_rate_of_a_saturated_owner` now runs the real server with two readers, instead of a model of its rate. Without the fix it gets 232 of 500 blocks.
On seven busy real processes, with that setting at 100 kB and a feed of 3 MB a second, the lag after 30 s fell from 29 s to 0.1 s, in one run each.
The runs with 31 members were not repeated, and may have had another cause as well.
