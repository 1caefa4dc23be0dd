# B243: a key with an account range reads the rejections of its bank's other accounts

**Found by** a model that tested the clients and had not written them.

**Symptom.** A read-only key that knows a UETR gets the code and the position of its recorded rejection, whatever the account.

**Cause.** The query checks only the account that it names, and a record has none.

**Fix.** A record holds its debited account, which a renewal keeps. A query omits the record of an account that the key may not read, and a request gets `not_authorized`, so it pays nothing.
Records that imply a settlement stay visible to every key of the bank: they disclose only that the reference was taken, and must stop every delivery.

**Test.** `test_a_key_reads_no_rejection_of_another_account`, and the ledger's `a_key_gets_the_rejection_of_another_account_only_if_it_implies_a_settlement`.

**Cost.** For such a key the transaction is `PDNG` while the record is held, and its dry run says `pay`. A key that may pay still learns that a record exists.
