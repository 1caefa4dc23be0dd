# B5202: At a full quota, an enquiry by `TxId` stayed `PDNG`

- **Found by** a model that tested returns and enquiries on real processes, and had not written them.
- **Symptom:** While a bank's history quota was full, an enquiry about its settled debit by `TxId` got no status.
- **Cause:** Since [B4110](b4704-lagging-status-pays-another-spelling.md), it took the height of an ordered read, which the quota refuses.
- **Fix:** Without that height it waits until 5 s after the message, when a correct replica is current or refuses queries. A lookup of a reference does the same. Payments and rejections still require the ordered read.
- **Cost:** Such an enquiry takes 5 s.
- **Test:** `test_an_enquiry_by_a_transaction_id_needs_no_ordered_read` fails without the fix.
