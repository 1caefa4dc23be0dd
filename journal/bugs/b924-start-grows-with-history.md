# B924: start-up time and memory grow with the history

**Found by** a model that reviewed release 0.5.0, and had not written it. Release 0.4.0 had promised the opposite.

**Cause.** A start lists all segments, and then reads their footers in the background, because the fault margin must not count a file that nobody has seen.

**Measurement.** A program opened a data directory with segments of one block, and ran its background steps until the history was checked. It used a development build, on a loaded virtual machine with 32 cores and a virtual disk. Each row has three runs.

| Segments | Open, s | All footers read, s | Peak memory, MB |
|---|---|---|---|
| 1,000 | 0.01 to 0.02 | 0.12 to 0.15 | 4.5 |
| 10,000 | 0.08 to 0.20 | 1.2 to 1.4 | 8 |
| 100,000 | 1.2 to 2.5 | 13 to 21 | 35 |

The ledger's own table of segments was not measured.

**Verdict.** The growth is real, and linear: about 20 µs before the replay, 0.16 ms in the background, and 310 bytes for each segment. Under load a segment has at least 32 MiB, so a start waits under 1 s for each terabyte.
Today's promise is that a snapshot bounds what a restart replays, and no segment is replayed. So it is no bug, and `replays_only_what_follows_the_snapshot_and_reads_no_older_log_file` checks that promise. The manual states the cost, and the changelog now says that the promise of 0.4.0 has ended. A stored index would still need each file's length checked before the member is healthy.
