# B242: a copy of another member's 0.1.0 directory is accepted if its owner starts late (open)

**Found by** a model that tested upgrades and had not written them.

**Symptom.** Member 3 was given a copy of member 0's directory, and member 0 started 5 s after the others. No replica exited. No loss was seen: the copy is one of the f faults.

**Cause.** Release 0.1.0 recorded no owner, so only two upgrading replicas can compare their directories. Since [a quorum can end the upgrade](k17-upgrade-waits.md), the owner need not take part.

**Not fixed.** A comparison after the upgrade comes too late, since the copy has already counted as an intact log. Waiting for the owner would let any silent member stall every upgrade again, which is worse.

**Attempt.** An upgraded replica answered a matching directory digest with its own, so that the late replica would stop. In a second step, a replica that had found a copy could not finish its upgrade.
The test below still saw no exit, in 1 and 10 runs, and both steps were undone. The cause was not established; nothing makes the late replica wait for that answer before it finishes with its other peers.
Even a working form would stop the owner and leave the copy running. Stopping the upgraded replica instead would let any member with a copy of its directory stop it at any time.

**No fix is possible.** The source of 0.1.0 shows what a directory holds. Its protocol records are leaders' proposals, quorums' certificates and view numbers. Its batches are those of all lanes, and its block certificates have any f + 1 signers.
So a member that has not led may hold no record that another could not hold, and its secret is random. Take a run in which member 3 has exactly the records of member 0, on its own directory, and member 0 has crashed for good.
The other members see the same as with the copy, and there they must finish the upgrade. Once it has finished, the old votes bind nothing, the converted snapshot is certified, and the new directory names its owner. A later detection could thus only stop a member that is correct again.

**Second reading.** A model that had not written this argument compared it with the record types of 0.1.0, and accepts it. A vote is logged as the leader's proposal, and an own batch like any other.
The signers of the stored certificates would often suggest the owner, but a slow member's certificates can lack its signature, so such a check would refuse intact directories.

**Test.** `copy_of_a_version_1_directory_is_detected_if_its_owner_starts_after_the_upgrade` is expected to fail.
