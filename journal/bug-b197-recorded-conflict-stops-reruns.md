# B197: An unknown transaction under a recorded conflict stopped every rerun

- **Found by** a model that read the code as a tester, and reproduced by the model that fixed it.
- **Symptom:** The payment that held a UETR had expired, but a conflict with it was still recorded. Once a request for that UETR had timed out, each rerun stopped with PDNG, and renewed the record.
- **Cause:** The run took that `reference_conflict` for a payment that was newer than its query.
- **Fix:** The plan reads the record (B187), and rejects the transaction if its earlier requests expire first. So any conflict that a request still gets is newer than the plan. It now stops the run for every row, because that payment may be the row's own with other white space (B195).
- **Cost:** A row whose reference another payment takes during the run is rejected only by the rerun.
- **Test:** `deliveries::a_recorded_conflict_rejects_an_unknown_transaction` and `a_payment_that_is_newer_than_the_plan_rejects_no_equal_row`.
