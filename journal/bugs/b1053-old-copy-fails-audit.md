# B1053: an older copy of an archive failed its audit after a key change

**Found by** a model that tested these fixes and had not written them.

**Symptom.** `audit --archive COPY` exited with 5, and `find-payment` found nothing in the copy.

**Cause.** Since the fix of B830 the commands follow a block's children to current signers, but an older copy ends before those.

**Fix.** Where the children end, the same header in the home's own archive proves the block.

**Cost and limits.** The commands may open the home's archive too. Without it, such a copy still gives 5.

**Tests.** `test_older_copy_of_an_archive_passes_after_its_signers_have_replaced_their_keys`.
