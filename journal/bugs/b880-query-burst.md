# B880: one bank's queries stopped all banks' payments

**Found by** a model that tested limits on real processes and had not written the code.

**Symptom.** After 8 s of 18,000 `table` queries a second, which is within the rate limit, most transfers of the other banks were `unknown` after 45 s.
6,000 refused `resolutions` queries a second raised their median from 0.03 s to over 3 s.

**Cause.** The core thread planned each query when it took it from the one queue of all terminals, and the rate limits counted messages. A page of a table takes
about 1 ms, a thousand times as long as a request. `resolutions` built its proofs before it checked access.

**Fix.** Taking a query from that queue now only admits it to its bank's queue, or refuses it. Each poll serves those queues by start-time fair queueing.
A query is charged an estimate for its kind before its plan, and the size of its answer after it, which covers the directory of agents and the signature of `currency`.
All queries together get a quarter of the core thread. Replays have a queue of their own. Access is checked before a proof is built.
A lookup or a repeated request scanned its whole recent block, at any rate of replays; it now uses an index that the first one builds.

**What failed.** The first version served due queries as they arrived. On an overloaded machine a page took over four times its estimate, so the budget refilled
during each page, no query ever queued, and payments still took 15 s. One poll now serves at most 1 ms of estimates, or a quarter of a tick.

**Cost.** A replica answers at most about 250 pages of a table, 7,500 pages of feeds or 80,000 lookups a second. These follow from the estimates, and were not measured.

**Tests.** `burst_of_queries_gets_a_bounded_part_of_the_core_and_yields_to_other_banks`, `execution_index_finds_each_id_and_no_other`.
