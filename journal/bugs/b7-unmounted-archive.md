# B7: pruning went on into an empty mount point

- **Found by:** A model that tested custody and the archive and had not written them.
- **Symptom:** After the volume returned, the archive lacked heights 401 to 943, which lay hidden under the mount.
- **Cause:** The only check was that the directory existed.
- **Fix:** The archive has a marker file, and the manifest records the path once it is used. Without the marker nothing is written or
  pruned, also after a restart. A start also accepts a directory with archive subdirectories, which covers earlier releases and copies
  without dot files.
- **Rejected:** Comparing device numbers: they can change between boots.
- **Cost:** An empty replacement volume needs `touch ARCHIVE/.wulan-archive`. A new data directory cannot tell an unmounted volume from a
  new archive. [B154](b154-unmounted-archive-after-upgrade.md) covers an upgrade and a changed path.
- **Tests:** `an_empty_mount_point_stops_pruning_also_after_a_restart`.
