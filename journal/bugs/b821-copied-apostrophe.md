# B821: A reference that was copied from a file of unpaid rows paid again

- **Found by** a model that followed other testers' leads and had not written the code.
- **Symptom:** `'INV-17` in the next list and `INV-17` in the original both settled.
- **Cause:** The apostrophe is an escape only under the title of a file of unpaid rows.
- **Fix:** A new list, and an offer of added rows, refuse an unused reference that starts with one. A declared list keeps its references, so that it can be finished.
- **Test:** `a_reference_that_is_copied_with_its_apostrophe_is_refused`.
