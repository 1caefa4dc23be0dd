# B259: a timeout in the search for a late return was reported as pruned blocks

**Found by** a model that tested payment files and had not written them.

**Symptom.** On a loaded machine, 85 to 1,222 of 1,500 late returns were `PDNG` with a message about pruned blocks, although none was pruned. Each rerun decided more of them.

**Cause.** Each late return searches its account's rows within one query timeout, and a run starts hundreds of searches at once. `Settlement::Inconclusive` does not say why one failed, and the message named only pruning.

**Fix.** The message names both causes, and advises a rerun first. `PDNG` was right. Each search read the same rows again, so the work grew with the square of the returns.
Concurrent searches of an account now share the pages on which f + 1 replicas agree, and wait for each other's queries. The page of a single archive is not shared, since it cannot show that there is no return.
A limit on concurrent searches was not built: the work would stay quadratic, and an outage would cost one timeout for each group.

Four replica processes on a loaded machine, debug builds in turn, 1,500 late returns a message, settled before or not, in the order of their credits or its reverse:

| Build | Runs | `PDNG` | Duration |
|---|---|---|---|
| Before | 6 | 262 to 560 | 24 to 43 s |
| After | 6 | 0 | 0.6 to 1.7 s |

A search still times out if the account's rows since the credit cannot be read once within the query timeout. Returns from many accounts were not measured.

**Test.** `concurrent_searches_of_an_account_share_their_pages`. Two more in `late_returns.rs` check what a shared page must not prove.

**Cost.** A search may wait for others in the first quarter of its timeout. The returns that were read stay in memory until the account's last search ends.
