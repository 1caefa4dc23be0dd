# B849: A recall verified as `settled`, and an alert as never executed

**Found by.** A model that tested feeds, statements and lookups and had not written them.

**Symptom.** `verify-receipt` gave a recall the status, exit code, reference and text of a payment. `lookup` of an alert's `request_id` gave signed absences.

**Cause.** Every applied operation had the status `settled`. An event's id has the zero key and is no execution, so replicas truly find none.

**Fix.** In `verify-receipt`, an entry with a reference that moves no money is `recorded`, with exit code 8. That includes imports. The client refuses to conclude an absence for the zero key, and `lookup` says where the event's receipt is.

**Cost.** A script that verifies recalls must accept exit code 8.

**Test.** `test_the_receipt_of_a_recall_is_no_payment` and `the_id_of_an_event_is_not_proved_absent`.
