# B362: a slow home replica delays each page of receipts

**Found by** a model that tested the feeds and had not written them.

**Symptom.** A proxy delayed each query to the home replica by 0.9 s. `feed --all --limit 100` then took 21.6 s for 2,000 rows, in 2 of 2 runs.
It took 1.2 s with `--compact`, and 0.4 s without the delay.

**Cause.** The rows come from the fastest replica, which `FeedSource` records. `fetch_chunk` ignores that: it starts each chunk of receipts at the home replica,
and asks others only after 1 s.

**Fix.** A stream needs no receipts. Where they are asked for, a feed's source that is not the home replica gets the query at once too.

**Test.** `receipts_come_from_the_replica_that_has_replaced_a_slow_home_replica`.
