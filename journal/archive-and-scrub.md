# Keeping the archive complete

## Problem

After one flipped bit in a batch, release 0.1.0 pruned the block without archiving it. The archiver
read a bucket only when pruning reached it. The failed read marked the height as missing, the next
attempt left missing heights out, and by then the peers, with the same retention, had pruned it too.
Heights that a snapshot skipped vanished the same way, and nothing counted either.

## When to archive

| Option | Verdict |
|---|---|
| At pruning, with a scrub to find damage earlier | The scrub reads 10 MB/s, and 60,000 transfers a second write about 70 MB/s, so it cannot be relied on to come first |
| As soon as a bucket is complete | Chosen. Damage has seconds to occur, and peers still hold the block |

The early copy can itself be damaged or deleted before pruning, so pruning reads it back. That is one
more read and hash of every byte, and the retained history exists twice. Neither cost was benchmarked.

## What a gap does to pruning

| Option | Verdict |
|---|---|
| Stop at any height that the archive lacks | A replica that returns after its peers have pruned would fill its disk, and saves nothing by that: it never had the blocks |
| Go on at any gap, and count it | Deletes the remains of a damaged block, which may be the last copy of all its other transfers |
| Stop for damaged heights; count skipped ones and keep fetching them | Chosen. The manifest now tells the two apart |

A damaged block's slot may be the damaged part, so its segments are unknown, and all pruning pauses.

Peers that had pruned could not help at all, even with an archive. Reads for peers now fall back to it.
The fill used to ask for the newest gap forever, so one gap without a source stopped every older
repair. It now narrows to one height, and then skips a length that doubles.

An index file in the archive was considered, to know its contents at a start. Rebuilding it for an
existing archive would read every frame header. The names of the files are a good enough guess, since
pruning never trusts the guess and the scrub corrects it.

## A full disk

Pruning must save the manifest before it deletes, and the rename needs a new file. A ballast file would
not help a directory that is already full under 0.1.0. The manifest has two copies, so on `ENOSPC` they
are overwritten in turn. A copy-on-write file system may refuse that too; only tmpfs was tested.

In one run of four replicas on 300 MB, one stopped with 42 MB free. The likely cause was the
preallocation of a 64 MiB segment, which takes all free space before it fails. It now stays out of the reserve.

The ignored full-disk test had stopped passing: a shared test fixture had set its reserve to 0. It now mounts
its own tmpfs in a user namespace, and runs with the other tests.

## Whose directory it is

The manifest now names its member. For a 0.1.0 directory no proof was found: every stored record is
signed by its author, not by the member that stored it. The owner's signature is usually in its
certificates, but not while it catches up or if its disk is slow, so a rule based on that would refuse
good directories.
