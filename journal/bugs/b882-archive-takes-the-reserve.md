# B882: the default archive took the replica's reserve

**Found by** a model that checked the known issues on real processes.

**Symptom.** Archives that started in their default location, on disks that were 65% full, left 0 to 2 MB. All members stalled.

**Cause.** The archive never measured the free space.

**Fix.** On the data directory's volume, it writes a segment only if twice the reserve stays free, which is also the limit of the replica's own repairs. Otherwise its status names the cause.

**Cost.** Writes to a shared volume are serial. Such an archive stops attesting earlier, and so holds back pruning earlier.

**Test.** `upload_leaves_the_reserve_of_a_shared_volume_to_the_replica`.
