# B820: A later repeat of an open payment did not wait, and could pay again

**Found by.** A model that retested the known issues and had not written the code.

**Symptom.** A repeat with the next day's date got `record_not_renewed` while the payment was reserved. A lifetime later, the same repeat paid again.

**Cause.** The ledger cannot renew a reservation's record, and the client took that rejection as the end.

**Fix.** The client waits for the resolution, and then signs the repeat again to renew the record. That request has a deadline of 0 and no final rejection. The ledger checks a deadline only for a new payment, so the request renews an existing record, and otherwise neither pays nor records anything. Sending the plain repeat would pay twice if the record had expired during the wait.

Rust's `submit_request` and HTTP terminals send only the given bytes, and no node can sign their renewal. So rules version 6 renews a reservation's record, and has the resolution replace that copy.
A repeat with the other lifetime has its copy in the other table, where a timeout, which reads no disk, could not find it. So the reservation holds that record too, in a snapshot item of its own, and the resolution replaces both.

**Still open.** Under version 5, whose execution cannot change, such a repeat gets `record_not_renewed` there, which is no verdict.

**Cost.** Each `record_not_renewed` costs a status query and one more request.

**Test.** `test_a_repeat_with_a_later_date_waits_for_an_open_payment`, `a_repeat_with_a_later_date_renews_an_open_reservation`, `test_over_http_a_repeat_with_a_later_date_gets_the_reservation`.
`a_standard_repeat_of_an_open_instant_payment_waits` passes, and its copy for version 5 is expected to fail.
