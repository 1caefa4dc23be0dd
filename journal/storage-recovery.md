# Telling a torn tail from damage

## Problem

A replica that has lost synced records must rejoin, since it may have signed what it no longer
remembers. One that has only lost unsynced writes must not: after a power loss of all replicas, nobody
would be left to vote. Unsynced pages survive in any pattern.

## Options

| Rule | Verdict |
|---|---|
| Stop at the first invalid frame, and call it a torn tail | Takes a flipped bit for a torn tail, and silently drops acknowledged records |
| A valid frame after an invalid one means damage | Wrong when a later page of the last group survives an earlier one |
| Sync a commit record after each group | Exact, but doubles the syncs |
| Each frame carries the offset that was synced before it was written | Chosen: 8 bytes a frame, no extra sync |

The chosen rule cannot see damage to the last group, so a log that is idle for 50 ms writes an empty
frame that reports the last sync. A segment ends with a seal, written only once its successor exists,
and the successor is written only once the seal is synced. That reveals missing and truncated
segments. Each start opens a new segment, so frames of a dropped tail cannot reappear.

Finding frames after an invalid one means searching through bytes that clients chose. A fixed magic
number would let a remittance imitate a frame and fake damage on every replica. The marker is instead
64 bits derived from the directory's secret and the segment number, which also invalidates the old
frames of a recycled file.

The tests truncate and flip every unsynced byte of a sample log, flip every synced byte, and drop
every subset of the last group's pages. Real power loss is outside this crate's tests.

## Where replay starts

Replay starts at the first segment with a record that the snapshot does not cover. Two kinds of record
could hold that segment forever. The newest `RejoinState` is repeated at the start of every segment. A
batch that never executes, such as the last one of a crashed lane, is written again at the log's end.

The first version moved such batches after the commit, once they were older than the previous
snapshot. That lets them hold three snapshot intervals: 84 GB of tmpfs for 31 replicas at 60,000/s
(computed, not run). They now move before the commit, at the price of a second log sync per snapshot.

## The detailed rules at bcc580e8

[The manual](../docs/storage.md) has the outline. These are the constants and special cases, for 31 members.

### The log

One thread writes and syncs all queued records at once. A certificate waits up to 50 ms for another record's sync. Other writers sync
every 4 MiB, so the log never queues behind much. A failed write or sync stops the replica, as does the deletion, replacement or
truncation of its directory or active log file.

### Snapshots

A snapshot is taken at each key change, and at the first epoch boundary after `snapshot_interval_us`, 15 s. Under load it is due after
600,000 requests, but no sooner than 3 s; both scale with the interval. That bounds what a restart replays.

It writes only what has changed, and a returning member fetches only that:

| Part | New in each snapshot |
|---|---|
| Duplicate table | 36 bytes for each request, and its oldest pages |
| References | 61 bytes for each record |
| Balances | A layer of the changed accounts. A new base replaces the layers after 64 of them, or after half as many requests as there are accounts. |

Other chunks are hard links. Each is read back once in 64 snapshots, or as soon as its length changes, and is written again if it is damaged.

### Recovery

A start verifies the latest snapshot, or else the previous one, and replays the log after it. It reads no segment, and only the index of each page of references.
A page that later proves damaged stops the replica. The file `snapshots.damaged` then makes the next start verify all pages, and fetch that one.

Every frame of the log states how much of its file was synced before it, which separates two cases:

- Invalid bytes that no later frame reports as synced are a *torn tail*. They are dropped, and the replica resumes.
- Invalid synced bytes after the snapshot, a missing or truncated log file, an unreadable sector and the lack of a usable snapshot are *damage*. The replica rejoins, once.
  After repairing a block above its snapshot, it reports `rejoining` until the next one.

Two losses look like a torn tail: damage to a group written within 50 ms before a crash, and a truncation of the latest log file that no write
has followed. The start-up handshake covers them, like an old copy of the disk.

The start fails if 256 KiB or all of a log file is unreadable, because the volume may return. It also fails at an undecodable record with a
valid checksum: install a corrected release, or restore the replica. One of the manifest's two copies suffices.
Without both, a stopped replica needs an empty directory.
