# B215: find-payment omitted the settlements under another Unicode form

**Found by** a model that tested the product and had not written it, by reading.

**Symptom.** One invoice that was paid under both the NFC and the NFD form of its reference showed as one settlement.

**Cause.** The search stopped at the first form that had a match.

**Fix.** One pass matches all forms. `--receipt` writes the latest settlement under the given form, if there is one.

**Test.** `a_payment_is_found_by_its_reference_after_a_restart_and_in_the_archive`.
