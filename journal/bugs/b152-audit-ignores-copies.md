# B152: the audit passed without the copies that other members rely on

**Found.** By a model that tested the operator's procedures and had not written them. Two of four members had pruned coded blocks. With the payload files of one archive
zeroed, its audit passed, and replacing the other's disks lost the remittances.

**Cause.** The audit knew only the member's share and its bank's requests. The duty to copy follows from the peers' claims, which are not on the disk.

**Fix.** The manifest records the heights whose copies were complete once. That record does not fall when the replica finds damage. The audit expects every request of
those heights: it exits with 6 if one is missing beside damage, and otherwise with 5.

**Substitutes.** The audit reads the replacements and the member's ack from the latest snapshot, and counts each batch that it has acknowledged as a substitute as a part of its share.

**Pending copies.** The first fix left them to the status: beside members that prune continuously some copy is always pending, so expecting all would fail every healthy member.
But those members wait for it. The manifest now also records the queued heights, and those of them that more members have pruned than there are spare shares. The audit counts
the missing copies of both, and exits with 5 for the second kind. A change of that height is saved at once, and a healthy member never has one.

**Limits.** That height rests on the peers' claims, so it omits a peer that has not been heard since the start. It omits the blocks of the last 15 to 30 s unless f + 1 members have released them,
or false claims could fail every audit. Copies below a payload that no peer had when it was to be copied are not expected. The other records are saved with the next snapshot.

**Tests.** `test_audit_reports_lost_copies`, `test_audit_reports_the_lost_copies_of_a_substitute`, `test_audit_reports_pending_copies`, `test_margin_waits_for_the_copies_of_what_was_pruned_early`.
