# B302: a row in two files of unpaid rows was paid twice

**Found by** a model that tested payments on real processes.

**Symptom.** A file was paid with `--ignore-column reference`. Two runs rejected overlapping sets of rows, and both files of unpaid rows were paid with the same option.

**Cause.** The option also ignored the generated references, so each file derived others from its own list id.

**Fix.** The references of a file of unpaid rows are never ignored.

**Test.** `the_references_of_unpaid_rows_are_never_ignored`.
