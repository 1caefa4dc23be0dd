# B91: Invisible characters pay twice

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** `INV-17` was paid again with U+200D at its end, and a batch under its id in NFD.
- **Cause:** The list of invisible characters was incomplete, and batch ids had no check.
- **Fix:** Both refuse Unicode's default-ignorable code points, special spaces and forms other than NFC. Normalising a batch id would change the references of earlier batches.
- **Cost:** Joiners and variation selectors are refused where a script uses them. A file that was begun with such text continues only as a new file of its unpaid rows.
- **Test:** `reader::a_batch_id_that_renders_like_another_is_refused` and `every_row_needs_its_own_valid_reference`.
