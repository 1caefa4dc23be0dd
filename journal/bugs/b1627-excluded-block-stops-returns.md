# B1627: An excluded block stopped every return by name

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** With a lost and excluded segment far below its credit, a return stayed `PDNG`.
- **Cause:** The search for earlier credits, which the fix of B814 added, waited for the gap's repair.
- **Fix:** A search for a credit passes over excluded blocks, as over pruned ones.
- **Cost:** A credit in such a block is no candidate, which caused [B1803](b1801-b1803-regressions-of-returns.md).
- **Test:** `search_for_a_credit_passes_over_excluded_blocks`, which fails without the fix.
