# Fewer bytes in batches and acks

**Problem.** Hosts fill their links while half of their cores idle. The sizes here are calculated, at n = 31. No run on hosts has measured them.

| Field of a 1 KB transfer's shard record | Before | After | Change |
|---|---|---|---|
| Terminal | 32 | 3 | Its row in the ledger, for peers that have committed that row |
| Signature, mean over the peers | 64 | 32 | Whole for 13 verifiers, and an erasure-coded shard for the others |
| Reference of 32 hexadecimal digits, and date | 49 | 20 | Binary, and relative to the creation time |
| Flags, time, accounts, amount, digest, shard and path | 211 | 211 | |
| Total | 356 | 266 | |

An ack and its delivery tag took 48 bytes for each peer, and a tagged ack takes 11. The model finds a forged commit if a tag's key is absent or outlasts a repair.

| Rejected | Reason |
|---|---|
| Signatures only at the verifiers, without a code | A quorum of archives may include no correct verifier. |
| Verifiers check the top of the terminals' trees for everyone | It saves 3 bytes, since the others then need the root. |
| One digest for all acks of a message | One late or forked lane would hold back the acks of every lane. |
| Spare verifiers that have the signatures start in two stages | With ten false verifiers, p99 was 323 ms against a limit of 280, in the mempool's test cluster. Only thin forms wait so. |

Simulated with `standard-frames.toml` at 150,000/s and one seed, p50 fell from 322 to 299 ms, but p99 rose from 518 to 807. That run also had a view change when ten members
were killed just afterwards, which was not traced. With ten down, p99 fell from 709 to 655 ms. Other changes lay between the two commits.
