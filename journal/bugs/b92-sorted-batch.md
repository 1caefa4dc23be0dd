# B92: A sorted batch rejects paid rows

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** Rows with the remittances `m²` and `m2` were `rejected` after sorting.
- **Cause:** The reference treats them as equal, so they exchanged numbers, but receipts were compared by bytes.
- **Fix:** A batch compares receipts in the form from which it derives references.
- **Cost:** None.
- **Test:** `reruns::sorting_batch_rows_that_differ_only_in_unicode_form_has_no_effect`.
