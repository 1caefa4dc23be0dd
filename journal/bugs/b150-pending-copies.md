# B150: the margin ignored copies that nobody had made yet

**Found.** By a model that tested the operator's procedures and had not written them. Two of four members had pruned coded blocks under 0.3.0. After the
upgrade all four were healthy while the other two were still copying, and one replaced disk lost remittances. Moving old archive files away did the same.

**Cause.** A member counted as faulty for a missing copy only once all but f members had theirs. That kept liars from making everyone faulty, and assumed that nobody prunes earlier.

**Fix.** Every member checks the claims for blocks that f + 1 members store without copies, and that more members have pruned than there are spare shares. The smaller side
reports `lacks_history`: the members that pruned beyond the spare shares, or those that lack the copies. So f members that falsely claim to have pruned count at most f times.
Such blocks are copied even between similar retentions. A restarted member is not healthy before it has heard its peers' claims, for at most 2 s.
This replaced a marker in the manifest, which covered only [a start without space](b121-full-disk-start.md).

**Cost and limits.** A healthy member that pruned may be the one that shows `missing_payloads`. Beside exactly f long retentions, a member that claims to be one more makes up to
f + 1 count until they have tried to copy, and a liar can repeat that. Between similar retentions the f longest are exempt, since any liar could otherwise do so in any cluster that prunes.

**Seven members.** A testing model showed that this exemption overstated the margin: 1 instead of 0 after four members had pruned. The manifest now records what was pruned
regardless of the limit: by an earlier release, or into an archive. The claims carry that height, and the side that lacks the copies counts at least once for each such member.
After an upgrade, a liar can thus make more than one count until the others have tried to copy, and repeat that until they have pruned those blocks.
The exemption remains for blocks that all but f members had released before one of them extended its retention.
Letting that member announce the extension was considered. Its claim would equal that of a liar, who could then make f + 1 members count in any cluster that prunes, for as long as it repeats the claim.
Removing the exemption was then tried. The extension counted in full, but so did one false claim: 4 of 10 members counted at f = 3, a negative margin, so it was undone.
The claims of the two cases can be equal, so no rule on the current claims is right for both. Counting one extension of each member in an hour would bound the liar, but miss a second extension, and was not built.
`retention_tests::blocks_that_an_extended_retention_regains_count_in_full` is expected to fail.

**Tests.** `test_margin_counts_unannounced_pruning_between_similar_retentions`, `retention_tests::unannounced_pruning_counts_in_full_between_similar_retentions`,
`test_margin_waits_for_the_copies_of_what_was_pruned_early`, `retention_tests::pruning_before_the_copies_counts_as_faults_until_they_are_made`,
`retention_tests::false_retention_beside_similar_ones_counts_once_and_an_empty_disk_not_at_all`.

**In 0.5.0** [one agreed retention](../agreed-retention.md) has replaced this mechanism.
