# B166: stale answers with a short `idle_timeout_us` (refuted)

**Suspected by** a model that checked histories and had not written the code: with a timeout of 0, a replica that is cut off might stay idle, and so current.

**Result.** With timeouts of 0, 0.2 and 2 s, a real replica that was cut off while idle reported `is_current` for 4.5 s, and not again in the next 15 s. That is within the
5 s that are promised. Losing its peers ends idleness, which seals a heartbeat that stays pending.

A change that demanded a quorum of responsive peers was written and dropped, because no test failed without it.

**Test.** `isolated_replica_is_stale_at_every_idle_timeout`.
