# B481: one unreadable sector made a healthy disk unusable

**Found** by seed 703592, the only failure of 6,000: replica 2 reported itself as healthy, but a copy of its disk had no readable block.

**Cause.** The first guess was a gap in the scrub. In fact every block was intact, and the running replica read them. The damage was in the next log file, which has one byte until it is used.
A file that is unreadable throughout counted as an outage of the volume, so neither a start nor `audit` could open the directory, for good.

**Fix.** An outage needs more than one unreadable sector. One sector is damage, whatever the file's length, so the replica starts and rejoins with its blocks.

**Test.** `an_unreadable_log_file_of_one_sector_is_damage`.
