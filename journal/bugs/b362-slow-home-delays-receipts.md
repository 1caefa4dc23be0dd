# B362: a slow home replica delays each page of receipts

**Found by** a model that tested the feeds and had not written them.

**Symptom.** A proxy delayed each query to the home replica by 0.9 s. `feed --all --limit 100` then took 21.6 s for 2,000 rows, in 2 of 2 runs.
It took 1.2 s with `--compact`, and 0.4 s without the delay.

**Cause.** The rows come from the fastest replica, which `FeedSource` records. `fetch_chunk` ignores that: it starts each chunk of receipts at the home replica,
and asks others only after 1 s.

**Open.** Starting at the feed's source would remove the delay, but that replica may have to decode the remittances that the home replica has cached. It was not tried.
