# B818: A `TxId` in another spelling paid again, or got `RJCT`

- **Found by** a model that tested the open leads, and had not written the code.
- **Symptom:** `INV  17` was paid after `INV 17`. A repeat in NFD, or with a line break, got `RJCT FF01` although it had settled.
- **Cause:** The reference keeps the id's spelling, while the content tag ignores white space and Unicode forms.
- **Fix:** Normalising would change references. An id with other than single spaces and NFKC is looked up in its own spelling, the normal one and the unwrapped one, and gets a copy's result.
  If all are unused, the gateway records a rejection under each, and a file is refused.
  A new id with spaces is also looked up without them. Equal content there makes it `PDNG`, not `ACSC`, since `1 23` and `123` can be two payments.
- **Cost:** Such ids no longer pay. If 0.5.0 has paid one, its normal spelling is still a new payment, since the other spellings cannot be listed. An id with spaces costs one query, which misses a payment that is still in flight.
- **Still open:** An id that has lost or moved a space is a new payment, since its other spellings are exponentially many. A record under the id without spaces would give a different payment with that id `AM05` or `PDNG`.
  A record under a key of its own would have to be read before every payment with a `TxId`, instant ones too. We built neither. `test_an_id_without_its_space_does_not_pay_again` is expected to fail.
- **Test:** `test_another_spelling_of_an_id_neither_pays_again_nor_is_rejected`, `test_a_file_pays_no_other_spelling_of_an_id`, `test_an_id_with_an_added_space_does_not_pay_again`.
