# B285: a transaction above 1 MiB was paid

**Found by** a model that tested single promises on real processes and had not written the code. It had 1.6 MiB of short elements (P102).

**Cause.** The limit counted paths and texts, but no markup.

**Fix.** It also counts each record's bytes in the file.

**Test.** `the_limit_of_a_record_counts_its_markup` fails without the fix. The script that showed the bug passes.

**Cost.** The group header has the same limit.
