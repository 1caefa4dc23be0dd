# B121: a replica without free space could not start

**Found.** By a model that retested the first custody fixes and had not written them. Under `coded`, setting `retention_bytes`
after the disk had run out no longer helped. The fix of K2 caused this.

**Cause.** A replica pruned shares only after announcing their release, and it cannot run without space.

**First fix.** A running replica stored the limit that an announcement would give it, for a start without space. A testing model showed that this limit is stale: members
that had stopped together each counted on the others, even if they started one at a time. We had rejected a preallocated file, since what a replica writes under load has no bound.

**Second fix.** That bound exists before the handshake. A start that cannot prune enough deletes the 2 MiB file `start-space` and postpones its handshake. Meanwhile it announces its
release, serves its peers, and prunes by the ordinary limit.

## What the second fix left

Its real-process test failed in CI, and a model that retested it found the first two cases. A model that had not written it traced the others, from each member's free space.

| Symptom | Cause | Fix |
|---|---|---|
| A start failed if another program had taken the freed space | It sealed and created segments, and wrote indexes, before it pruned | The log opens after the pruning. Until then only the manifest is overwritten |
| An upgrade pruned by the earlier release's limit | Its directory had no reserved space | None is needed now, so that limit is gone |
| Member 2 ran out of space under load | With it full and member 3 waiting, half of the lanes were silent and ledger time stopped. The terminal's retries were ordered and refused at 1 MB/s | A full member seals heartbeats while at most half of the members are active, unless none is |
| Member 3 ran out of space after its start | A round of repair that began above the reserve stored all that it had fetched | The store defers the payloads that would take from the reserve |
| The same | A full member did not acknowledge, so all pruning waited a minute, its own too | It seals its acks |
| Two starts on one file system would end each other's wait | The wait ended at 4 MiB, which two `start-space` files yield | It ends above the reserve, or once the retention is met |
| A waiting start would prune the blocks of an absent member's hold | It ignored the holds until it had pruned all that it might | It stops as soon as it has its space |

**Cost and limits.** Such a start needs a quorum's claims, and stays `starting` until the others have their copies. An upgrade from 0.1.0 or 0.2.0 at first got none
([B253](b253-upgrade-on-a-full-disk.md)). A running member still stops if the others order more than its reserve before it may prune.
Added payloads are freed only with their whole bucket. Only tmpfs was tested.

**Tests.** `test_start_on_a_full_disk_prunes_only_what_the_others_can_spare`, with its original workload. In `full_disk.rs`: `start_without_space_waits_for_the_pruning_limit`,
`start_needs_no_space_after_another_program_has_taken_the_reserved_space`, `concurrent_starts_on_one_full_disk_wait_until_the_reserve_is_free`,
`start_without_space_keeps_the_held_blocks_for_which_it_has_made_space`, `upgrade_without_space_prunes_nothing_before_it_has_the_claims` and `added_payloads_do_not_use_up_the_reserve`.
In the simulator: `full_disk_beside_a_crash_does_not_stop_ledger_time`, `no_batch_is_sealed_while_all_disks_are_full` and `member_with_a_full_disk_acknowledges_its_share`.
