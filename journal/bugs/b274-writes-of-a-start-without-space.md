# B274: a key change stopped a start without space

**Found by** a model that tested storage and had not written it.

**Symptom.** A member with a full disk and no `start-space` exited at each start if another bank had changed its keys or addresses since it stopped.

**Cause.** The node stored `key-changes.json` at once, and peers offer a change seconds before they permit pruning.
A search for other writes found `history_file`, which receives the replayed blocks. The log, snapshots and fetched blocks already wait,
and a failed write of `switches.json` or of a log line stops nothing. For the manifest, see [B275](b275-manifest-growth-without-space.md).

**Fix.** The links move at once, because pruning may need peers whose keys are new. Both writes follow the pruning, and precede the handshake.
After a crash in between, the peers offer the change again, and the replay repeats the blocks.

**Cost.** None.

**Test.** `test_start_on_a_full_disk_defers_a_write_until_it_has_pruned`.
