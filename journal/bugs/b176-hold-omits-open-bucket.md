# B176: the hold omitted an archive's open bucket

**Found.** By a model that tested pruning on real processes and had not written it. After the loss of its data directory, a member's archive had a gap.

**Cause.** A bucket is archived once its 256 heights are complete. Peers held only the blocks after the member's snapshot.

**Fix.** The claimed `held_height` includes the lowest block or payload that the archive has yet to copy.
A first version claimed nothing while every stored block was archived, and its test lost the blocks of the following second.

**Cost.** Beside an archive, peers keep up to one more bucket in spare space.

**Test.** `test_archive_gets_its_open_bucket_after_the_loss_of_the_data_directory`.
`test_unavailable_archive_is_a_fault_although_no_peer_has_its_blocks` let time pass by waiting for the peers to prune blocks that the unmounted
archive lacked. They now hold those, so it waits for eight snapshots, and has the same assertions.
