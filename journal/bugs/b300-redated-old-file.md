# B300: an old file was paid twice after its date was corrected

**Found by** a model that tested payments on real processes.

**Symptom.** A file of an earlier release was continued with the day of its first run, which had expired, and then with today's date, as the manual advised. Its paid rows were paid again.

**Cause.** The first run bound the old files to its date, but the ledger imports nothing for an expired one. The second run found neither files nor records.

**Fix.** An expired date stops the run before the old files move.

**Test.** `test_a_half_paid_file_is_finished_and_its_copies_pay_nothing`.
