# B191: a member without its archive files stayed healthy

**Found by** a model that tested the operator's procedures and had not written them.

**Symptom.** After `rm -r ARCHIVE/*` at a running member, the margin stayed 1. Replacing the other archive's disks lost over 4,000 of about 10,000 payments, in three of three runs.
Deleted or truncated segments and `.payloads` files went unnoticed too.

**Cause.** The archive was listed only at the start and after an outage, and its hidden marker survives the deletion. Otherwise only a read or a scrub found a loss,
and a missing `.payloads` file reads as an empty one.

**Fix.** Two threads check 32 buckets in each step, whatever the scrub's settings.

| Files | Check | After a loss |
|---|---|---|
| Segments, `.fill`, `.heights` | Each slot is valid, and the last frame that the bucket needs of each file is whole | The blocks are read, and so marked as damaged |
| `.payloads` of the data directory | The length is at least the one recorded in `.heights`. An append adds to the record, so it cannot hide a loss | Custody checks the bucket |
| `.archive` | At first, and whenever the group's total length changes, each file ends with its last height | The heights count as unreadable |
| `.payloads` of the archive | The group's total length has not fallen. The marker covers a stopped replica | The volume counts as replaced |

A first draft kept all lengths in memory, and so missed what was lost while the replica was stopped. One total in the manifest was rejected: after a crash,
the appends since its last save would hide a loss of the same size.

**Cost and limits.** Each thread is busy for at most a tenth of the time until it finds a loss. A single lost file is found within one pass, which takes 31 s for each million heights,
and the member is healthy until then. Damage that keeps a file's end is left to the scrub.

**Tests.** `file_check::*` in the storage tests. On four processes, the deletion of an old bucket's files lowered the margin after 1 s, and a replacement of the other archive's disks then lost nothing.
Without the two threads, 9 of these 11 tests failed, including all five that came with this fix.

**In 0.5.0** the margin holds as of the scrub, whose age the status shows. A model that checked the known issues overwrote 100 remittances in a small history, and the margin was still 1 after 40 s.

**In 0.6.0** a pass starts again after ten times its duration, which is between 10 s and an hour. That costs up to 1 MB/s of reads while the history is below 3.6 GB.
`test_default_scrub_soon_finds_damage_in_a_small_history_and_its_states` shows it. In a large history, damage still stays unknown until it is read.

An archive still spread even a small history over its 30 days. It now also reads a directory for 1% of the time, in passes at least a minute apart (`default_scrub_soon_finds_damage_in_a_small_directory`). A bucket keeps its period, since its reads cost money.

**What cannot be fixed.** A medium changes bytes without notice, so until they are read, a damaged disk and an intact one have given the process the same answers. It must report the same margin for both, and a pass takes the
history's size over the rate that payments leave free. Comparing modification times would show only writes through the file system. So the margin holds as of `scrub_age_s`.
`damage_is_known_before_the_scrub_reads_it` is expected to fail.

**Second reading.** A model that had not written this argument accepts it. Counting only what was read recently would not help: damage can follow a read at once, so only a margin of 0 would always be true.
Peers cannot tell either, since any challenge makes this replica read the bytes. The promise itself is stated as of `scrub_age_s`.
