# B4704: Another spelling of a settled `TxId` paid again at a lagging replica

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** Right after the `ACSC` of `INV17`, `INV 17` paid again at a gateway whose replicas were 200 ms behind. A lost space did the same, and so did a file.
- **Cause:** The fix of [B818](b818-spelling-of-an-id.md) looked the other spellings up at any height. The ledger protects a repeat of one reference, but here the lookup alone decides.
- **Fix:** The lookup takes only statuses from the height of a read that was ordered after the delivery. A second lookup at the height of the claim would have missed a lost space, which makes no claim.
  A file does this just before it pays, since a dry run sends no request.
- **The same mistake (B4110):** An enquiry by a reused `TxId` could get the earlier payment's final status. One about a debit, and a recall, now read at that height too.
  One about a credit that is older than 30 s searches again after 5 s, like a return.
- **Cost:** A message with a `TxId` or an `RtrId` as a reference first waits for one more ordered request, which about doubles its latency. Concurrent messages of a gateway share that request.
  A file takes one request and a second lookup. An enquiry about a debit by `TxId` takes 5 s while the cluster orders no request ([B5202](b5202-enquiry-at-a-full-quota.md)). We measured none of these. Payments with a UETR are unaffected.
- **Test:** `test_a_lagging_status_pays_no_other_spelling`, `test_an_enquiry_by_a_transaction_id_takes_no_lagging_status` and `test_an_enquiry_waits_for_a_later_credit_with_the_same_id`. Each fails without the fix.
