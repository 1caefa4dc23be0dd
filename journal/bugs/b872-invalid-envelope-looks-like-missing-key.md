# B872: A payer's invalid envelope looked like a missing key

**Found by.** A model that retested the known issues and had not written the code.

**Symptom.** A payment with one changed byte of ciphertext settled, and its row equalled that of a payee without the reading key.

**Cause.** Both failures of the decryption had one result.

**Fix.** An envelope that names one of the reader's keys and does not decrypt is the payer's fault. `wulan feed` and `VerifiedPage` report that, and `disclose-remittance` tells it to the payer's bank and the regulator from the same receipt.

This is no proof for others, and Python's rows and the gateway's events do not have the flag. The only evidence is the seed, which also opens the two banks' other payments of that hour.

**Cost.** None.

**Test.** `test_an_invalid_envelope_differs_from_a_missing_key`. `test_the_row_of_an_invalid_envelope_differs_from_that_of_a_missing_key` and
`test_the_event_of_an_invalid_envelope_differs_from_that_of_a_missing_key` are expected to fail.
