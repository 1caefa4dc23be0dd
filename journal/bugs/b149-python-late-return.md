# B149: Python's `verify_receipt` gave a late return as a final rejection

- **Found by** a model that tested the clients and had not written them, by reading.
- **Symptom:** `rejection` was `return_window_ended`, although an equal return may have settled earlier. `verify-receipt` and the HTTP API say `unknown`.
- **Cause:** It checked only the rejections that are no execution.
- **Fix:** It raises `InvalidReceiptError`, as for those, unless it gets the `Request` whose submission searched the history and returned this receipt.
- **Test:** `test_a_late_return_is_a_rejection_only_for_the_request_whose_submission_found_it_so`.
