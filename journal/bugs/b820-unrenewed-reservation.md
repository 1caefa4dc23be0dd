# B820: A later repeat of an open payment did not wait, and could pay again

**Found by.** A model that retested the known issues and had not written the code.

**Symptom.** A repeat with the next day's date got `record_not_renewed` while the payment was reserved. A lifetime later, the same repeat paid again.

**Cause.** The ledger cannot renew a reservation's record, and the client took that rejection as the end.

**Fix.** The client waits for the resolution, and then signs the repeat again to renew the record. That request has a deadline of 0 and no final rejection. The ledger checks a deadline only for a new payment, so the request renews an existing record, and otherwise neither pays nor records anything. Sending the plain repeat would pay twice if the record had expired during the wait.

**Cost.** Each `record_not_renewed` costs a status query and one more request. Rust's `submit_request` and HTTP terminals, which send only the given bytes, must repeat the payment themselves.

**Test.** `test_a_repeat_with_a_later_date_waits_for_an_open_payment`.
