# B185: The advice for a PDNG transaction paid it twice

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** A pacs.008 to a suspended bank gave PDNG, but exit code 3 and the advice to use a new UETR. The new message and a rerun of the old one both paid.
- **Cause:** The summary treated every rejected transaction as RJCT.
- **Fix:** It uses the predicate of the pacs.002. If a rejection is not recorded, it advises a rerun with the same UETR, and exits with 5.
- **Cost:** Such a run exits with 5 instead of 3. The results file, Python and Rust give no advice, and still report the row as `rejected`, with its code.
- **Test:** `test_the_advice_for_a_pending_rejection_is_a_rerun`.
