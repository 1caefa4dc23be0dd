# B110: Endless pages hung `feed --all` and `admin list`

**Found by.** A model that tested the clients and connectors and had not written them.

**Symptom.** One liar advanced `next` for ever. `feed --all` still ran after 360,000 pages, and `admin list` aborted at 2 GiB.

**Cause.** One replica decided whether another page follows.

**Fix.** f + 1 replicas must agree on each page and its `next`. [Unverified answers](../unverified-answers.md) has the shared mechanism.

**Cost.** f + 1 queries for each page.

**Test.** `one_replica_cannot_omit_invent_skip_or_stall_rows` and `one_replica_cannot_deny_the_currency_or_extend_a_table`.
