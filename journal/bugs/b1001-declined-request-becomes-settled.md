# B1001: A declined request was later reported as settled

**Found by.** A model that tested the clients and had not written them.

**Symptom.** After the record of an undated, declined payment had expired and an equal payment had settled, a lookup of the declined repeat gave the later payment's receipt.

**Cause.** `find_verdict` replaced a request's receipt with the reference's present verdict.

**Fix.** The other receipt must begin before the request, and that of a release must have the same outcome. The first also holds for expired and incomparable payments.

**Cost.** Once the reference is reused, such a repeat lacks the payee's reason.

**Test.** `a_later_payment_does_not_replace_the_result_of_a_request`.
