# B381: an emptied last log file was no gap for `find-payment`

**Found by** the model that rewrote the storage crate. A model that reviewed the changed tests reproduced it in the reader, and read the rest from the code.

**Symptom.** Blocks 6 to 9 were in the last log file, which was then truncated to zero bytes. `HistoryDirectory` lists heights 1 to 5, with no gap and no damage. So `find-payment`
answers `not_found`, "in a history up to height 5", unless the archive has a later block. At f09f054 the reader reported 6 to 9 as missing, which gave `unknown`.

**Cause.** The slot files were a second record of the logged heights, and are gone. An empty last file was also the normal state just after a rollover. Recovery has never told the two apart.

**Fix.** A log file has at least one byte before its predecessor is sealed. The reader reports an empty one after a seal as damage, which gives `unknown`.

**The rest.** A truncation to another length still looked like a torn tail, and an old copy or a stopped replica gave the same wrong `not_found`.
No mark in the log can rule out all three. So the search no longer takes the last stored block for the end of the ledger. A period ends at a certified later block,
at `--until-height`, or at the height that the running, current replica reports. Otherwise the answer is `unknown`.
Waiting for a block newer than the command's start was rejected, because an idle ledger makes few.

**Tests.** `a_reader_reports_a_lost_end_of_the_log`, `an_absence_needs_a_certain_end_of_the_history`.
