# B4903: A redated copy paid again while its first row still had a record

**Found by** a model that tested the fixes of payment files, and had not written them. It also read the second case in the code.

**Symptom.** A rerun had paid a list's first row late, so that its record outlasted the others. A copy with a new date, at another path and after the lifetime, got a conflict for that row and paid the other rows again.
In the second case, a copy was declared and interrupted, and its rerun paid every row once the first date had expired.

**Cause.** The lookup of [B812](b812-changed-list-id-or-date.md) ran only for a new list whose first row had no record.

**Fix.** It runs for every new list, and for a declared one until a row has a record of its own.

**Cost.** Such a rerun makes one more search of the history, and needs `--repeat-list` again if its first run did. A new list whose first row an undeclared run has paid under another date needs the option too, as the manual states.
A copy still pays again if the history does not show its first row (B812).

**Test.** `a_late_copy_pays_nothing_while_its_first_row_still_has_a_record` and `a_copy_that_was_interrupted_after_its_declaration_pays_nothing_in_a_late_rerun` fail without the fix. The finder's script passes, with and without its control.
