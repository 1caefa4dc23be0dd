# B574 to B577, B581 and B582: two-phase payments and liquidity together with another feature

An independent test on real processes found six bugs before the release.

| Bug | Trigger | Cause | Fix |
|---|---|---|---|
| B574, unreadable feed | A bank is added after a close | Pages took the earlier close for its row, and the running hash did not | A page has only the blocks that changed the bank's hash |
| B575, false blame | A reservation is pruned, and its settlement is not | One value meant both "invalid" and "pruned" | `has_pruned_remittance` |
| B576, wrong "not found" | `find-payment` while the payment is reserved | It matched only settlements | It reports `reserved`, with exit code 5 |
| B577, disclosure | Any key repeats a guessed funding | A repeat was answered before the key was checked | Only present and former agents get that answer |
| B581, lost events | A feed starts in a block of 0.4.0 | The page of f + 1 replicas has only postings, and ran on to the latest block | It ends before the first running hash |
| B582, unreadable feed | A page ends before the block that adds its bank | That block has no hash of the bank to prove | The summary's number of banks proves that there is no row |
