# B1072: An offered file paid a row that a list at the original path had paid

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** `FILE.added.csv` paid 400 for 200 if the other list started at the same time, had an own reference, or was named `wages-unpaid-1`.
- **Cause:** The files shared their results, but not their lock. An offer's generated reference counted as an own one that differs. An id alone made a list an offer, with a hexadecimal suffix of any length.
- **Fix:** A file and its offers take the original's lock. A generated reference counts as none, in the file and in the results. The suffix must have its six digits, and only the rows of such a list whose `reference` cell is generated are exempt.
- **Cost:** A file and its offers no longer run in parallel. Release 0.5.0 locks an offered file's own path, so it does not take turns with this release there.
  Results do not record that a list was offered, so the offers of a list that a user names `ID-added` are still exempt from the list `ID`.
- **Test:** `an_offered_file_waits_for_the_lock_of_its_original`, `a_generated_reference_does_not_differ_from_an_own_one`, `a_list_whose_id_resembles_an_offer_is_compared`.
