# B154: an upgrade or a new path accepted an empty mount point

**Found.** By a model that tested the operator's procedures and had not written them. The archive's volume was not mounted at the first start of 0.4.0, or after the
home directory had moved. The member was healthy, archived into the mount point and pruned. The mounted archive lacked about 840 blocks.

**Cause.** The fix of [B7](b7-unmounted-archive.md) refused an empty directory only at the path in the manifest, and disk formats 1 to 3 record none.

**Fix.** A data directory that has used an archive refuses an empty directory at any path. The manifests of 0.2.0 and 0.3.0 do not tell whether it has, so the migration
records the configured archive as used if the member has pruned or has a retention.

**Cost and limits.** A second archive, or one that is still empty at the upgrade, needs `touch ARCHIVE/.wulan-archive`. A new data directory, or one that is upgraded
without `archive_directory`, still cannot tell an unmounted volume from a new archive.

**Tests.** `an_empty_mount_point_is_refused_after_an_upgrade`, `an_empty_mount_point_is_refused_at_a_new_path`.
