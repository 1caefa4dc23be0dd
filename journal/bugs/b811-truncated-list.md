# B811: A truncated CSV paid a cut amount

- **Found by** a model that tested the known issues and had not written the code.
- **Symptom:** A copy that ended inside `125000` paid 125 with exit code 0, and the complete file was then refused as an edit.
- **Cause:** The reader demanded a last line terminator only with `--expected-total`.
- **Fix:** `Sheet::check_terminator` refuses an unterminated last row unless its last cell is quoted, or is an amount that the total confirms. The account map had the same mistake: `1-15` became `1-1`.
- **Cost:** Some exporters omit the terminator, which users must now add. A cut between rows still needs `--expected-count`, and a cut inside a doubled quotation mark still shortens a last text cell, unless a total is given.
- **Test:** `a_file_that_is_cut_inside_a_row_is_refused`, `a_map_that_may_be_cut_inside_an_account_is_refused`.
