# B280: a dry run rejected a settled, late return

**Found by** a model that tested payment files and had not written them.

**Symptom.** For a late return whose `RtrId` had been reused, `--dry-run` printed `reject reference_conflict`. The real run reported `ACSC`.

**Cause.** Only a real run searches for a late return, after its request.

**Fix.** The plan gives no verdict on a rejection that awaits that search. It counts the row as `unknown`, and exits with 5.

**Cost.** The same happens if the real run would reject the row. A late return without a conflict still shows as `pay`, since a real run sends its request.

**Test.** The dry run in `test_another_return_with_its_id_does_not_hide_a_settled_one`.
