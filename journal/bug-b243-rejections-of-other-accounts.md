# B243: a key with an account range reads the rejections of its bank's other accounts (open)

**Found by** a model that tested the clients and had not written them.

**Symptom.** A read-only key that knows a UETR gets the code and the position of its recorded rejection, whatever the account.

**Cause.** The query checks only the account that it names, and a record has none.

**Fix.** None, and none was built. A record would have to hold its account, and a request from another account would need a result that
hides the code but is still final. Both change the replicated rules. Hiding records from all such keys would keep them from confirming an `RJCT`.

**Test.** `test_a_key_reads_no_rejection_of_another_account` is expected to fail.
