# B152: the audit passed without the copies that other members rely on

**Found.** By a model that tested the operator's procedures and had not written them. Two of four members had pruned coded blocks. With the payload files of one archive
zeroed, its audit passed, and replacing the other's disks lost the remittances.

**Cause.** The audit knew only the member's share and its bank's requests. The duty to copy follows from the peers' claims, which are not on the disk.

**Fix.** The manifest records the heights whose copies were complete once. That record does not fall when the replica finds damage. The audit expects every request of
those heights: it exits with 6 if one is missing beside damage, and otherwise with 5.

**Limits.** Copies that are still pending are left to the status. So are those below a payload that no peer had when it was to be copied, and a substitute's copies.
The record is saved with the next snapshot.

**Test.** `test_audit_reports_lost_copies`.
