# B206: Overlapping deliveries reported paid transactions as RJCT

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** One pacs.008 was paid at two paths at a time, with different account maps. All 5,000 transactions settled, and the two reports had 5,000 RJCT between them.
- **Cause:** Only a conflict that the plan found was compared with the row. One that a request got was final, unless the row had an earlier request.
- **Fix:** Every conflict that a request gets stops the run, and leaves the transaction PDNG. The rerun compares the receipt. That needed the plan to read recorded conflicts (B197).
- **Cost:** A row whose reference another payment takes during the run is rejected only by the rerun.
- **Test:** `deliveries::a_payment_that_is_newer_than_the_plan_rejects_no_equal_row`.
