# K2: pruned copies were not replaced

**Found.** The authors knew it, and a model that had not written the code reproduced it. Three of six holders pruned a payload,
three lost their disks at a margin of 3, and seven banks that kept all history lost the remittance.

**Cause.** Up to f members could prune a share that f + 3 hold, and a full disk ignored the pruning limit.

**Fix.** A member prunes only while the others' shares survive f lost disks. Beyond that, the members that retain the block first
copy all its requests. Only holding the block would have let one liar and f archives fill all other disks. Our first version
failed a seeded run: a new disk had no limit for its first two seconds, and nothing waited for the last copier. We inferred both
from the logs, and closed both.

**Cost and limits.** With more than two short retentions, the other members store as much as under `full`. A full disk refuses
work for longer, and a start without any free space cannot prune partial batches that it has not announced as released. A member
with a short retention no longer fails spot checks.

**Tests.** `test_two_short_retentions_do_not_endanger_what_the_others_retain`, `full_disk_does_not_override_the_pruning_limit`,
`custody::retention_tests`.
