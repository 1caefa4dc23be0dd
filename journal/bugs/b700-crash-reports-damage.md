# B700: a crash caused a false report of damage

**Found by** the simulator, whose check was then deleted, and later on real processes by a model that had not written the code.

**Symptom.** After a kill, the next start logged that the history is damaged, and kept a `.damaged` marker and a lone `.share` file. Nothing was lost.

**Cause.** A segment or fragment is two files. A crash between their renames left what the loss of `.blocks` leaves. So did a crash between their deletions, which the new test found.

**Fix.** The `.blocks` file is first renamed to `.staged`. A start completes a pair that has its `.share` and that file, and deletes any other staged file.
It also deletes a single file whose heights are pruned or, for a fragment, in complete segments. A lone file without either sign is still damage.

**Cost.** One more sync of a directory for each segment and fragment.

**Tests.** `no_synced_block_is_lost_wherever_the_process_or_the_power_fails` now also requires that no start marks damage. The plan `crash-between-renames-of-a-pair`.
