# B88: A file of 0.2.0 with padded quotes pays twice

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** A killed batch with cells such as `, "Wages"` was paid again after the upgrade.
- **Cause:** Release 0.2.0 sent those quotation marks as text, so its references differ.
- **Fix:** Such a file is read both ways. If a row has settled in the old form, the run uses that form.
- **Cost:** Such a file is read and queried twice, and takes twice the memory until then.
- **Since 0.5.0:** The second reading (f09f054) is deleted, and the ambiguous cell is refused with the edit for each release. The error of B306 was not enough: a file without results runs without `--continue-old-run`.
- **Test:** `padded_quotes::rows_that_version_2_paid_with_their_quotation_marks_are_not_paid_again`.
