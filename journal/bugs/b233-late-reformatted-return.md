# B233: a settled return got RJCT after its window if it was reformatted

**Found by** a model that tested the clients and had not written them.

**Symptom.** A later pacs.004 repeated it with other white space, and got `return_window_ended`.

**Cause.** The client's search for the first return compares the remittance's digest.

**Fix.** Before it accepts that rejection, the run searches for a return with the same reference, credit, reason and amount, and compares the remittances as a message does. Without an answer the row is `PDNG`.

**Test.** `test_white_space_does_not_reject_a_settled_return_after_its_window`.

**Cost.** A second scan of the account's rows for each late return.
