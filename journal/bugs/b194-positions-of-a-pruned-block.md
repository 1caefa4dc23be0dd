# B194: the home replica falsifies the net positions of a pruned block

**Found by** the model that wrote the second fix of [B173](b173-net-positions.md), which recorded it as a cost. A model that tested the clients
showed it too, with another bank's replica as the default home of a key that the genesis lacks.

**Symptom.** Once f + 1 replicas had pruned a block, `net-positions --height` printed whatever the home replica said, with exit code 0. It did so even
if another archive gave different positions.

**Cause.** That fix copied the feed's rule for pruned blocks. But a feed's rows have receipts, and these positions had no proof.

**Fix.** The rule is removed: f + 1 replicas agree, from their data directories or archives, or the answer is `too_old`.

**Rejected.** A proof from the header. Its `summary_digest` is one hash of all banks' positions, so the proof would disclose them to a terminal.

**Cost.** The open positions after a block that at most f members hold cannot be read with the command line or the SDKs. One archive still suffices
for a closed day's certified positions, and for `rebuild-statement`, whose `net` is the bank's position.

**Test.** `net_positions_of_a_pruned_block_need_two_archives`. It replaces a test that required the unproven answer.
