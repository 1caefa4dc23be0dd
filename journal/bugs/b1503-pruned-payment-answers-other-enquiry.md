# B1503: After pruning, an enquiry got another payment's `ACSC`

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** The same enquiry about a rejected return, or with another amount and payee, got `RJCT` or `PDNG`, and after pruning `ACSC`.
- **Cause:** Without the entry, the gateway reported the reference's record whatever else was stated.
- **Fix:** A record answers only an enquiry that has its position, or states nothing that only the entry could confirm.
- **Cost:** Where the retention is shorter than a record's lifetime, a fuller enquiry is `PDNG`, with a text that says what to omit.
- **Test:** `test_a_pruned_payment_gives_no_status_that_its_record_does_not_show`.
