# B1011: after a continuation from old copies, new blocks were pruned without an archive

**Found by** a model that tested the operator's tools and had not written them.

**Symptom.** All members restarted on older copies of `data/`, beside their archives. Ten later payments were pruned at a full margin, and existed nowhere.

**Cause.** The inventory and an attestation name only heights, and the archives had those heights from the abandoned chain.

**Fix.** Before each upload and repair, the archive compares the highest header that it shares with the sealed segments. After a difference its blocks are [disputed](b1081-joined-and-inherited-archives.md), and attested only once they are proven or replaced.

**Rejected.** The first fix stopped the whole archive, since the old blocks have receipts too. That caused B1081. They now stay in `damaged/`.

**Cost and limits.** One read of a table for each new segment. The difference shows only once the first new segment is sealed.

**Test.** `archive_of_a_rolled_back_chain_attests_the_new_blocks_only_once_it_has_them`.
