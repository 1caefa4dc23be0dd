# B321: the fault margin ignored archives

Fixed. A member was `healthy` once it had the history from the watermark on, whatever its archive lacked. The default archive is in the
home directory, so it is lost with `data/`, and it takes longer to restore.

Four members pruned 200 payments of 50 KB under `coded`. `served_bytes_per_s = 200000` scaled the duration of a restore up. Each member
in turn then lost `data/` and `archive/`, once all statuses showed a margin of 1. Blocks 23 to 108 were lost for good. With a wait for
each restore, all 200 payments were read back.

Replicated state now records the heights that the watermark passed on attestations, as opposed to a waiver or an exclusion. A member is
`missing_history` while its archive has not verified one of them. An exclusion also gives up such heights.

An archive that is down or has not started counts as empty. A replaced host cannot tell that it once had an archive, so the state also
records who has ever attested. Each of a block's 21 attesters thus either holds it or counts as faulty, which leaves 11 + m archives at a
margin of m. A first version required an archive of every member. That was needlessly strict: a bank without one lowered the margin for good.

The simulator missed this because its archives survived every loss of a disk. They now share the disk in most seeds, and restore
segments from the others' shards at a sampled rate. Its checks of the margin compare each status with the archives' contents.

The attestation of a replica that is down keeps counting, although its archive may be gone. That needs no fix: such a member is `silent`, so the margin has already counted it.
