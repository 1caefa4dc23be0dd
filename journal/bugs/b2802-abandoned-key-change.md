# B2802: a change of the abandoned chain stalled a continuation

**Found by** a model that tested the operator's tools and had not written them.

**Symptom.** One bank changed its addresses after the copies. All members then stalled on those copies, and nothing named a cause. Once the operators had deleted `genesis.changes.json`, each archive wrote the change back.

**Cause.** That file lies outside `data/`, and the manual did not mention it. An archive adopted the changes in its segments before it had compared them with the ledger.

**Fix.** A [detected copy](k5-old-disk-votes.md#a-copy-of-the-files) that all members have answered exits, naming the file, if its last change is above all their blocks. The archive stores no change beside such a copy until the replica votes, then disputes its blocks above it, and adopts no change at a disputed height. The manual has the step.

**Rejected.** Dropping the change by itself. It may have retired stolen keys, and terminals hold it too.

**Limits.** After a change of keys the members cannot connect, so they stay `starting` with the warning about the copy. A restored volume is not detected, so its archive can still adopt the change; that is the remainder of B1050.

**Test.** `test_change_of_an_abandoned_chain_stops_the_start_and_no_archive_restores_it`.
