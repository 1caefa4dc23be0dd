# The real storage code in the simulator

Until f09f054 the simulator had its own `Store`, in `lab/src/simulation/disk.rs`. It kept parsed records in maps, never pruned and had no archive.
History caused 119 of the first 320 bugs, and no seed could reach the code of most of them.

## Design

**The boundary is a file system, not a block device.** The storage code relies on renames, hard links and directory syncs, and those are where it errs.
`SimulatedFileSystem` keeps an undo record for each unsynced write and a list of unsynced name changes for each directory. A test compares 3,000 random operations with the
operating system's results.

**Steps are atomic, so a crash is an error.** A seal or a snapshot commit runs in one event. To crash inside it, the file system fails every call after a
drawn number of changes, and the simulator then ends the process. Races between storage threads stay untested here.

**The log's writer has no thread.** A snapshot commit sends it a command and waits. Sharing the writer behind a mutex would have removed the channel, but
jobs run at a lower priority, and would then hold up votes. So the queue has a sink: the node's sends to the log thread, and the simulator's runs the command at once.

**The old `Store` became an oracle.** `DiskModel` still follows the records and syncs, but only the checks read it.

## Cost

| | Before | After |
|---|---|---|
| CPU time of seeds 0 to 199, about 14 million events, against f09f054 | 54 s | 76 s |
| `steady.toml` for 20 s with 31 replicas, against f09f054 | 35 s, 1.7 GB | 46 s, 3.2 GB |
| Peak memory of `liars.toml` | 4.5 GB, as documented | 15 GB |
| CPU time of the log thread for a request at 150,000 a second, ns | 1,159, 1,319, 1,164, 1,181 | 1,087, 1,291, 1,190, 1,164 |

The last row is `examples/benchmark.rs` on ext4, before and after the log moved to the trait, in alternate runs of 5 s. The machine had a load average of 90 on
32 cores, and the p99 from due to durable was 10 to 22 ms before and 12 to 44 ms after. That is too noisy to compare.

## What it found

In the product:

- **A log directory's name was never synced** if the process crashed between `mkdir` and the sync: the next process saw that it existed. A later power loss lost the whole log.
  The test that crashes at every change missed this while it lost each name with a probability of one half. It now also restarts, and then loses all.
- **A lack of descriptors at the start counted as a damaged snapshot,** in storage and in the replica. An intact member fell back or rejoined. 3 of 2,000 seeds.
- **A member on an empty disk was healthy without a share.** It had begun to vote before it executed an old block, so that share was not yet overdue. 1 of 2,000 seeds.
- **A restart hid missing shares for up to 15 s,** if all answers to the handshake arrived together. The repair loop then never saw a member that was not voting. 2 of 5,000 seeds.
- **[A stale marker](bugs/k5-old-disk-votes.md#the-marker)** made new keys rejoin.

In the simulator itself:

- The log moves an unexecuted batch to its end to free a file. After a restart, the model took that for a round header logged before its batch.
- A file that cannot be opened counts as damaged until a later attempt succeeds, and so does a fragment whose second rename a crash prevented. The first check demanded that an intact disk never reports damage. It was right: those were [B604](bugs/b604-open-errors-stop-a-replica.md) and B700, and the check is restored.
- The checker and the simulated operator did not know that a genesis without a rules version refuses undated proposals.
- A batch can be logged between the commit of a fetched snapshot and its use. The model expected the storage to keep that share, although its block was certified without it.

## Five deliberate bugs

Each was inserted alone into the storage crate, and the sampled seeds ran from 0 on.

| Bug | Seeds until the first failure | The report |
|---|---|---|
| The log skips the sync of a file's last group | 2 | Lost a synced record |
| No directory sync after the rename of a `.blocks` file | 4 | Lost blocks from an intact disk |
| A snapshot chunk is not synced | 4 | Lost its snapshot |
| Pruning also deletes the segment at the watermark | 6 | Lost blocks from an intact disk |
| A read takes the first copy of a batch, not the most complete | 3 | Lost shares from an intact disk |
