# B881: unread pages exhausted memory, and closed other banks' connections

**Found by** a model that tested limits on real processes and had not written the code.

**Symptom.** One terminal asked for a page of 2 MiB on each of 300 new connections a second, and read none. The replica reached 6 GiB in 12 s.
At 20 connections a second, another bank's batch of 1,000 requests over HTTP got 976 `unknown`.

**Cause.** The limit was compared with the bytes already queued, so each connection could always add one reply. Above 256 MiB the port closed the next session
that exceeded 16 KiB, such as one with 24 receipts, and kept those that held the memory.

**Fix.** Replies use the `MemoryBudget` of the HTTP API, and are charged before they are queued. The budget now has holders: the core names the bank of each query's
connection, and replays count apart. A full budget closes the slowest connection of the holder that has the most. If that is the asking bank, and none of its connections
has been slow for 2 s, the answer becomes `busy`. Receipts are never refused. The HTTP API's receipts count only against its own budget, in which answers have the same holders.

**Cost.** A connection above 16 KiB takes a shared lock for each reply. While the budget is full, each large reply scans all such connections.

**Tests.** `unread_pages_stay_within_the_budget_and_yield_to_other_banks`, `bank_that_holds_the_most_yields_at_once_to_another`.
