# B94: Further gaps in the readers

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** A pacs.008 settled with the date `2027-01-0899` or a nested transaction, and a pacs.004 with a contradicting `OrgnlTxRef`. Errors in XML with CR line ends were on "line 1". Escaping a cell of 800 KB made the results unreadable.
- **Cause:** Missing checks, and one row limit for both the input and the results.
- **Fix:** The messages are refused; of `OrgnlTxRef`, only the amount is compared. CR counts as a line end. A row of the results may have 4 MiB.
- **Cost:** None.
- **Test:** `test_iso_20022.py`, `test_an_invalid_message_is_refused_before_any_payment`, and `reruns::results_stay_readable_when_escaping_lengthens_a_cell`.
