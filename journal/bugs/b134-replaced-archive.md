# B134: a replaced archive volume counted as complete

**Found.** By a model that retested the late custody fixes and had not written them. An operator accepted an empty volume with
`touch .wulan-archive` while the replica ran. It was healthy at once, and one replaced disk then lost about 1,000 blocks.

**Cause.** The archive was listed once for each process.

**Fix.** A failed check of the volume, or a marker that becomes empty, makes the archive unavailable until it has been listed again.
Custody then checks all payloads. Buckets that have disappeared are retried, because a restore may still be running.

**Cost and limits.** Even a short outage causes a check of all payloads. A volume that is swapped for an older copy with a marker
between two checks, 100 ms apart, is noticed only by the scrub.

**Test.** `a_volume_that_is_replaced_without_a_restart_is_listed_again`.
