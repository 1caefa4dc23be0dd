# B76: A refused PIN was presented at every signature

**Found by.** A model that tested token keys and had not written that code.

**Symptom.** With `CKR_PIN_INVALID` or `CKR_GENERAL_ERROR`, ten transfers made ten login attempts.

**Cause.** Only `CKR_PIN_INCORRECT` discarded the PIN.

**Fix.** Every failure of `C_Login` discards it, except six codes that mean that the session or the token was lost first.

**Cost.** After a device error during a login, the key must be opened again.

**Test.** `test_a_refused_pin_is_presented_once_whatever_the_code`.
