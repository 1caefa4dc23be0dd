# B1060: a key's refused lists delay all queries of its bank

- **Found by** a model that tested the fix of [B880](b880-query-burst.md) and had not written it. No release had the bug.
- **Symptom.** A read-only key sent 400 `table` queries a second, which only an admin key may ask. Its bank's feeds and lookups then took 1.1 s instead of 0.1 s.
- **Cause.** The bank's queue charged each query 1 ms before its permission was checked.
- **Fix.** Such a query is refused before it is queued. The keys of one bank still share that queue for the queries that they may ask.
- **Cost.** None.
- **Test.** `lists_that_a_key_may_not_read_cost_its_bank_nothing`.
