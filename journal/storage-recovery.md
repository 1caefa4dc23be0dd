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
