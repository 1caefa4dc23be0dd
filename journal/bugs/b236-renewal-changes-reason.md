# B236: a renewal after the window changes the reason to invalid_amount

**Found by** a model that tested the clients and had not written them.

**Symptom.** A later message repeats a rejected transaction at its path, after the window. Its delivery to another path gets `RJCT` with AM12 instead of the first reason.

**Cause.** The ledger has forgotten that reason, and records that of the request for an amount of zero.

**Fix.** That request states the reason in the upper half of its nonce, and rules version 4 records it instead of `invalid_amount`. Only reasons about a payment's content are accepted, because clients infer more from `expired` or `return_window_ended`. A key could already cause most of them at will.

**Test.** `a_renewal_after_the_window_keeps_the_reason` and the ledger's `a_request_for_zero_states_the_reason_of_a_new_record`.

**Cost.** The code in the receipt of such a request is its signer's statement. The three codes that the ledger never records, which only release 0.3.0 reported as `RJCT`, still become `invalid_amount`.
