# B152: the audit passed without the copies that other members rely on

**Found.** By a model that tested the operator's procedures and had not written them. Two of four members had pruned coded blocks. With the payload files of one archive
zeroed, its audit passed, and replacing the other's disks lost the remittances.

**Cause.** The audit knew only the member's share and its bank's requests. The duty to copy follows from the peers' claims, which are not on the disk.

**Fix.** The manifest records the heights whose copies were complete once. That record does not fall when the replica finds damage. The audit expects every request of
those heights: it exits with 6 if one is missing beside damage, and otherwise with 5.

**Substitutes.** The audit reads the replacements and the member's ack from the latest snapshot, and counts each batch that it has acknowledged as a substitute as a part of its share.

**Limits.** Copies that are still pending are left to the status. Recording the queued heights in the manifest was considered and rejected: beside members that prune
continuously some copy is always pending, so the audit of a healthy member would never pass. Copies below a payload that no peer had when it was to be copied are not expected either.
The record is saved with the next snapshot.

**Tests.** `test_audit_reports_lost_copies`, `test_audit_reports_the_lost_copies_of_a_substitute`. `test_audit_reports_pending_copies` is expected to fail.
