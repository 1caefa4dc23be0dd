# B850: after a killed upgrade, the audit advised an empty data directory

**Found by** a model that followed other testers' leads.

**Symptom.** After a kill before the new manifest existed, all four audits advised emptying directories that then started with all their data.

**Cause.** The offline commands opened the old files only beside an old manifest, which the upgrade had already moved.

**Fix.** They also do so while the upgrade is pending. It costs nothing.

**Test.** `audit_reads_a_directory_whose_upgrade_was_killed_before_its_manifest`.
