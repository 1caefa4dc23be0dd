# B321: the fault margin ignores archives

Open. A member is `healthy` once it has the history from the watermark on, whatever its archive lacks. The default archive is in the
home directory, so it is lost with `data/`, and it takes longer to restore.

Four members pruned 200 payments of 50 KB under `coded`. `served_bytes_per_s = 200000` scaled the duration of a restore up. Each member
in turn then lost `data/` and `archive/`, once all statuses showed a margin of 1. Blocks 23 to 108 were lost for good. With a wait for
each restore, all 200 payments were read back.

A fix would count a member as `missing_history` while its archive lacks a pruned block. Replicated state must first record which
heights were pruned under a waiver or an exclusion. No archive may have those, so they would lower the margin for ever. A replaced
host whose archive has not started yet also looks like a member without one.
