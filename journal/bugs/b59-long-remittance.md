# B59: A long remittance hung the payee's `feed`

**Found by.** A model that tested authority and had not written that code.

**Symptom.** Each remittance of over 65,535 characters with spaces cost up to 7.6 s of CPU time in the text output.

**Cause.** The table library wraps a cell beyond its largest width, in quadratic time.

**Fix.** The remittance is appended to its line after the layout.

**Cost.** None.

**Test.** `test_a_long_remittance_is_printed_on_its_row_without_wrapping`.
