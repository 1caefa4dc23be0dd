# B4800, B4801: state that outlasted a continuation from old copies

**Found by** a model that tested the operator's tools and had not written them.

## B4800: a running archive kept an abandoned change

**Symptom.** A bank changed its addresses after the copies, and the archives kept running through the continuation. All kept and attested the abandoned blocks up to that change, and the ledger pruned the real ones. With longer epochs, they rejected the new certificates instead, and pruning stopped.

**Cause.** The process only ever added to its key history, and every change's header proved its ancestors, also at a disputed height.

**Fix.** A change at a disputed height proves nothing. The process drops such a change once the member's files lack it, and does not take it back from a repair that is under way.

**Cost.** A real change at a height that was once disputed no longer proves the blocks below it; the data directory or a later block must.

**Test.** `test_archives_that_run_through_a_continuation_drop_its_abandoned_change` fails without the fix, by stopped pruning. The finder's script passes with shorter and with longer epochs, also after a restart beside undetected copies. A change of keys was not run.

## B4801: an audit's state vouched for another chain

**Symptom.** With the `--state` file of the abandoned chain, the audit passed up to a height that the ledger lacked. Later it reported a violation in an intact history.

**Cause.** The file was compared with the history only by its paths.

**Fix.** The audit starts again if the data directory ends below a block that was verified in it. If the history has another block at the file's last height, it exits with 1 and keeps the file, since that is the auditor's evidence of a fork.

**Cost.** After the replacement of a disk, an audit that runs before the replica has caught up reads everything again.

**Test.** `test_state_of_an_abandoned_chain_gives_no_verdict` fails without the fix.
