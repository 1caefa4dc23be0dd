# B1012: a bank over its quota could not revoke a stolen key

- **Found by** a model that tested the operator's tools and had not written them. One that tested the core confirmed the second symptom.
- **Symptom.** Once a terminal had used up the quota of a bank without a replica, every `revoke` and `freeze` got `busy`. In a member bank, the stolen key itself could take the one exempt request of each second, and 20 of 20 revocations failed.
- **Cause.** `Mempool::submit_request` exempted a request by its operation and by the replica's own bank, not by its key. An exempt request also waited for a batch without other requests, which a busy lane never seals.
- **Fix.** Only an admin key is exempt, and each bank has its own turn at every replica. Exempt requests go first in the next batch.
- **Cost.** Each bank can add 512 bytes a second to each lane beyond the quota. On a full disk, another bank than the replica's own gets a tenth of that, from the reserve.
- **Tests.** `exemptions::*` in the mempool's `lanes`. `full_disk_seals_only_what_can_free_it` expected another bank's refusal, and now expects a terminal's.
