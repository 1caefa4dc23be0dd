# B872: A payer's invalid envelope looked like a missing key

**Found by.** A model that retested the known issues and had not written the code.

**Symptom.** A payment with one changed byte of ciphertext settled, and its row equalled that of a payee without the reading key.

**Cause.** Both failures of the decryption had one result.

**Fix.** An envelope that names one of the reader's keys and does not decrypt is the payer's fault. `wulan feed`, `VerifiedPage`, Python's pages and the gateway's events report that, and `disclose-remittance` tells it to the payer's bank and the regulator from the same receipt.

**What cannot be fixed.** That is no proof for others. A faulty payer can take the seed header of its real payments of that hour, and write a wrong commitment. To see that it is wrong, a verifier must derive the payment's key from the seed.
But the seed opens the two banks' other payments of that hour, which a disclosure must not reveal. Only a zero-knowledge proof of HPKE and HMAC would avoid that, and the envelope's format cannot change for payers of 0.5.0.
A key for one payment proves only the case of a right commitment, which the payer can avoid. A dispute thus needs a named reader, such as the regulator.

**Attempt.** A model that had not written the fix built that one-payment proof on the Python reference of the construction, and changed one byte of each part of an envelope. The payee could read none.

| Changed | An outsider with the payment's key |
|---|---|
| Ciphertext | Proves it invalid |
| Nonce, commitment | Sees only that the key misses the commitment, as any key of a lying payee would |
| The payee's sealed seed | Gets no key, since the payee has none |

The seed, which would decide the second row, decrypted another payment of that hour. The proof was not added: it would make the expected failure below pass, while a faulty payer changes another byte.

**Cost.** None.

**Test.** `test_an_invalid_envelope_differs_from_a_missing_key`, `test_the_row_of_an_invalid_envelope_differs_from_that_of_a_missing_key` and
`test_the_event_of_an_invalid_envelope_differs_from_that_of_a_missing_key`. `test_an_outsider_can_verify_that_an_envelope_is_invalid` is expected to fail.
