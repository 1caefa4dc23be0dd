# B165: a payee's lookup of its credit is `not_authorized` after an outage

**Found by** a model that checked histories and had not written the code.

**Symptom.** After an outage of 66 s, a current replica refused about 30 of 8,500 lookups of a settled credit as `not_authorized`.

**Cause.** The duplicate table follows executed blocks, and the search of the history waits for certified ones. While ledger time jumped,
neither covered the id. `plan_lookup` took that for a request that had not executed: `undecided` for the payer, and `not_authorized` for any other bank.

**Fix.** An id that neither covers is `not_ready`, for the payer too. That depends only on the id's time, so it reveals nothing of another bank's request.
No other query in `query_plans.rs` or `queries.rs` replaces a transient refusal.

**Cost.** None.

**Test.** `lookup_is_not_ready_while_only_uncertified_blocks_have_passed_the_id`.
