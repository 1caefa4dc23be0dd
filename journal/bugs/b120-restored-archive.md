# B120: a restored archive lacked later copies

**Found.** By a model that retested the first custody fixes and had not written them. A member restored a backup from before it
had copied released payloads. It was healthy at once, and one replaced disk then lost remittances.

**Cause.** The manifest said that those heights were complete, and it is on another volume than the archive.

**Fix.** The archive's marker and the manifest both count the writes of payloads. If the marker is behind at a start, the member
checks all payloads before it counts as healthy.

**Cost and limits.** One more small synced file for each such write. If the replica ran on an emptied archive between the loss and
the restore, the backup may have a current marker, and only the scrub after the start finds what is missing.

**Tests.** `archive_from_an_older_backup_voids_the_complete_heights`.
