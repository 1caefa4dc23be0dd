# B2800, B2804: excluded shares stopped pruning, and failed the audit

**Found by** a model that tested the operator's tools and had not written them. B2800 is a regression of the fix of B804.

**Symptom.** Under `coded`, some blocks survived without enough shards, and a quorum excluded them. Three archives kept their whole segment `without share`, so the watermark never rose. The audit exited with 5 for the excluded shares.

**Cause.** The archive recorded one completeness for each segment, whereas the ledger now exempts only the excluded heights. The audit subtracted exclusions only from missing blocks.

**Fix.** An inspection records the completeness of each height. The audit ignores missing shares and remittances if all are at excluded heights.

**Cost and limits.** `wulan archive status` still lists the excluded heights, and the repair keeps asking for them.

**Tests.** `block_without_its_share_leaves_the_rest_of_its_segment_archived`, and the audit in `test_cluster_continues_from_copies_of_different_times` under `coded`.
