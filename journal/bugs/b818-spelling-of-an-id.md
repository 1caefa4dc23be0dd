# B818: A `TxId` in another spelling paid again, or got `RJCT`

- **Found by** a model that tested the open leads, and had not written the code.
- **Symptom:** `INV  17` was paid after `INV 17`. A repeat in NFD, or with a line break, got `RJCT FF01` although it had settled.
- **Cause:** The reference keeps the id's spelling, while the content tag ignores white space and Unicode forms.
- **Fix:** Normalising would change references. An id with other than single spaces and NFKC is looked up in its own spelling, the normal one and the unwrapped one, and gets a copy's result.
  If all are unused, the gateway records a rejection under each, and a file is refused.
- **Cost:** Such ids no longer pay. If 0.5.0 has paid one, its normal spelling is still a new payment, since the other spellings cannot be listed. So is an id with a space more or less between two words.
- **Test:** `test_another_spelling_of_an_id_neither_pays_again_nor_is_rejected`, `test_a_file_pays_no_other_spelling_of_an_id`.
