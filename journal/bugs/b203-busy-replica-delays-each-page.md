# B203: a replica that stays `busy` delays every archived page

**Found by** a model that tested the clients and had not written them, as a lead.

**Symptom.** Each page of blocks that only the home replica held took a query timeout while one other replica refused every query as `busy`.

**Cause.** [B174](b174-silent-replica-in-a-search.md)'s fix remembered only replicas that gave no reply at all.

**Fix.** It now remembers each replica that has no final reply when a poll times out. Only a final reply ends that early.

**Cost.** For one query timeout after such a poll, that replica's archive is missed if it is still busy after 250 ms.

**Test.** `a_busy_replica_delays_only_the_first_page_of_the_home_archive`.
