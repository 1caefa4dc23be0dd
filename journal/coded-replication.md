# Coded replication

**Problem.** With 1,450-byte packets, `partial` refuses 49% of a 150,000/s burst while ten members are down. Each survivor's share
grows as members fail, and an optimistic leader holds every lane. Under `coded`, the terminal signs the root of its remittance's
shards, and each replica verifies that signature and syncs one shard. Its traffic then depends on neither faults nor its role.

This entry is the design. The rules marked (M) are in the [model](../docs/model-checking.md); the others rest on the arguments here.
Sizes and line counts are computed or estimated, not measured. Numbers are for n = 31, f = 10 and a quorum q = 21.

## Parameters

There are n shards, and member i stores shard i. Any k = c − ⌊c / 5⌋ of them decode, where c = f + 1. So k is 2, 3 and 9 at
n = 4, 7 and 31, and the genesis needs no new field. The arguments need k ≤ q − f and k ≤ n − 2f, which a test checks for every n.

k = 11 would save 17 bytes. But 9 leaves two spare shards at the receipt, and with k ≤ f one owner's crash in the middle of a send
resolves if all others are up: either k replicas have shards, or a quorum has none and omits the lane.

## Requests and batches

[Wire format](../docs/wire-format.md#version-3) specifies request version 3, and [coded-formats.md](coded-formats.md) says where it departs from this entry.

`payload_digest` covers each request's digest and signature, so it authenticates every shard form. A full or shard form decodes
only if it also matches `compact_digest` and `request_bytes`. All forms thus have the same requests and signatures.

In a shard form, a request of version 1 or 2 has its full record. An owner under `coded` seals a `partial` batch instead if that sends fewer bytes.

A *proof* record has k of (index, shard, path) instead of one. It decodes only if all paths give one root, and the remittance that those
shards yield does not give the request digest. A coded batch is valid only if it would fit `MAX_BATCH_BYTES` with a proof for every version 3 request.
Otherwise a member could be unable to store its form.

## Lanes and votes

A member's *share* of a coded batch is its own shard form, or the full form.

1. **Ack and vote only with the own share** of the batch and of its pending ancestors, synced, and verified or weakly certified (M). A shard
   form is verifiable alone, so this ack survives a restart. Execution takes any form.
2. **f + 1 acks or votes prove validity, and only a quorum proves availability** (M). A tip is *available* at a replica if it is executed or
   certified there, or if it is `Stored` and each uncertified coded batch of its chain is held in full.
3. **A proposal is its leader's vote.** So the leader proposes a tip, forced or fresh, only if it is `Stored` or available (M). Today
   `start_own_view` proposes forced cuts unchecked. At n = 4 the model then commits a cut of which one correct shard exists.
4. **A replica that needs its share** asks the owner. After one timeout, and once k members have acked or voted for the batch, it asks k of them
   for their shares, and later every peer. A peer with the full form answers with the asker's shard form, and charges the full length. From k forms the replica decodes its own.
   No fetch is refused for good.

So every lock, commit and certified tip leaves q − f ≥ k shares at correct members. Their acks make every correct replica recover its own.

## The view change

The safe-value rule is unchanged, and no timeout ever frees a forced slot. But f + 1 reported votes force a cut, and f of them may be false.
One shard then exists, no quorum can vote, and f faulty members could repeat that in every view.

5. **A `NewView` has at least a quorum of reports, not exactly a quorum.** `compute_plan` already uses the threshold |reports| − f.
6. **The leader computes the plan from all reports that it has.** It starts the view if every forced cut is locked or available, or if all n have
   reported, or `get_synchronization_delay` after the quorum's last report. Meanwhile it fetches its shares (M). Its own shard ends no wait (M).
7. It then proposes the forced slots in order, each once rule 3 permits it, and fresh cuts after them.

With the reports of all n − f correct members and of b faulty ones, the threshold is n − 2f + b. So n − 2f ≥ k correct members have voted for
a cut that votes force, and it is decodable. A cut that committed on the fast path has every correct vote, and reaches the threshold of any set.
The deadline matters only for liveness. It doubles with the back-off, and `get_takeover_timeout` grows by it and by two fetches.

`pbft`, `cheapbft` and `prime` report only locks, and need not wait (M). `hotstuff2` has no forced cut: a leader extends a certified block, whose
quorum of votes is a lock. The model checks that property of locks, but not HotStuff-2's chain.

| Rejected | Reason |
|---|---|
| Search for a quorum of reports whose cuts are decodable | It is a search over subsets, jointly for all slots. Taking all reports is monotonic, and needs none. |
| Force a cut only on f + k votes, or drop it after a timeout | A fast commit leaves only f + 1 votes in a quorum. The model forks without them. |
| Wait without a deadline until the leader has decoded | A voter needs no share of a forked tip whose position it has executed. The leader learns that only after an earlier forced slot commits. |

## Optimistic tips

An owner can send its batch to fewer than k correct members, among them the leader, which then cannot serve what it has proposed.

8. **`leaderless` keeps its rules.** A lane is ready once the own share is stored, and is omitted if a quorum names it as late. If it is kept, replicas recover
   their shares. If they cannot, the round falls back as today. At least n − f − k + 1 > f correct members have then seen the lane late.
9. **A leader proposes an unavailable coded tip only until the epoch's first view change**, and never that of a delayed lane. So the next view omits a
   lane whose shards are late, by rules 5 and 6. Under `hotstuff2` the block gets no certificate, and the next leader extends its parent.
10. **That view change is the lane's failure.** A tip is *withheld* if its proposal is older than the certification timeout, it is coded and not certified,
    its lane is not delayed, and the replica holds a header that the owner signed for it. Any form has that header, and a fetch asks the leader too. A replica that
    leaves the epoch's first failed view with a withheld tip in its lowest open slot reports that lane, and observes `Fallback` instead of `ViewChange`.
11. **A lane that f + 1 reports name is delayed for 64 epochs**, twice as long each time, and that decision does not bar the first replaced leader.

Without rules 10 and 11, faulty owners could have every correct leader barred in turn. With them, each costs one view change in each such period. A leader that
invents a tip has no header to show. An owner that crashes in the middle of a send can also cost a view change, which `partial` does not.

| Rejected | Reason |
|---|---|
| Omit within a led view | The leader and the holders of shards have voted already. With ten down, the others are never a quorum. |
| Vote on prefixes | Votes would no longer match by digest, in the tallies, the certificates and the safe-value rule of all protocols. |
| Send the leader every full form | It adds 650 bytes a request at one host: 28,000 packets a second at 60,000/s. |

## Custody

12. **Every member is a holder of its share**, with today's acks, spot checks and scrub. A coded batch has no substitutes. A member that has executed
    without its share fetches it by rule 4, from the owner first.
13. **A repaired member counts as faulty until it has rebuilt its shares** (M), up to the last block of the last epoch in which its old votes count. Today's
    `rejoin_height` is the block before the rejoin, which is too low: it must follow `last_height` until `first_voting_epoch` starts.
14. **A member announces before it prunes.** `CustodyAck::oldest_height` becomes the height below which its retention has *released* the blocks. It deletes a released
    share once all n members have acknowledged the block, or once f + 1 have released it (M). Moving it to an archive needs neither.
15. **A member that finds an encoding inconsistent stores the proof as its share** (M). Its shard cannot be derived.

Until f + 1 members have released a block, at most f prune it, and f more may be faulty. That leaves n − 2f ≥ k shares. As today, the guarantee
lasts for the shortest retention of a correct member, and a member that prunes because its disk is full counts as faulty. Today's limit ignores replaced members,
and the model loses a request with such a limit.

A correct terminal's receipt names its request digest. So k correct members hold shards under its own root, whatever its replica and the owner did.
The payee's replica asks the owner for a request, then k members for its shard record. An audit checks the own shards against their digests. Proving the remittances takes k members' data.

**Inconsistent encodings** need a faulty terminal and a faulty owner. The transfer settles, and each choice of k shards yields the proof, which a query returns
instead of the remittance. In the prototype, 600 decodings of altered encodings all did, and 600 of correct ones none. Nobody can make a proof against a correct terminal
without a second preimage of a 16-byte node, which the salt and the index keep at 2^128. A terminal can find a collision with 2^64 work, and make both a remittance and a proof exist.
The proof is then still true, the remittance prevails, and the 32-byte remittance digest excludes a second one.

| Choice in the implementation | Reason |
|---|---|
| A missing share is always a background fetch, unlike a new `partial` one | A quorum has its shards, and a returning member lacks all of its own. |
| A busy owner is asked again, until a deadline of the whole fetch | Treating a refusal as a failure would multiply the traffic by k under load. Without the deadline, a slow owner could stall a rebuild. |
| A payee counts its own shard, and takes the signature from it | At n = 4 and 7, exactly k correct shards may remain. A shard record's digest does not cover its signature. |
| A block's frame repeats the entries of shard forms, and has a flag for them | Reading a shard form hashes every path, which each statement would pay. |

## Implementation plan

Paths are under `crates/`. Part A lands its first two rows first. B starts in `consensus`, and C with rules 13 and 14, which need nothing of A. The shared interface:

```rust
pub fn get_data_shard_count(replica_count: usize) -> usize;   // moves here from `model`
pub enum Replication { Full, Partial, Coded }
pub enum BatchForm { Compact, Full, Shard(u8) }               // loses `Ord`
impl Batch {
    pub fn is_coded(&self) -> bool;
    pub fn get_assigned_form(&self, member: ReplicaId) -> BatchForm;   // `Shard(member)` if coded
    pub fn get_holders(&self) -> ReplicaSet;                           // the owner alone if coded
    pub fn contains_form(&self, form: BatchForm) -> bool;              // replaces every `<` on forms
    pub fn create_forms(&self, forms: &[BatchForm]) -> Option<Vec<Batch>>;   // encodes once
    pub fn select_shards(&self, request_indexes: &[u32]) -> Vec<ShardRecord>;
    /// Takes k shard forms of one batch. Returns the full form, or `Shard(member)` with proofs.
    pub fn recover_share(forms: &[Arc<Batch>], member: ReplicaId) -> Option<Batch>;
}
pub fn decode_request(records: &[ShardRecord]) -> Option<Result<Request, InconsistencyProof>>;
```

A replica stores only its shard form of a recovered full form. Recovery moves whole shard forms, 3 KB a request, because `Batch::decode` already verifies them.

### A. Formats and terminals, about 750 lines

| Files | Change |
|---|---|
| `types/src/coding.rs` (new), `request.rs` | The code, from `reed-solomon-erasure`, whose matrix is this polynomial's. The tree, `ShardRecord`, `InconsistencyProof`, `decode_request`. Version 3 in `parse_body`; `add_checks` compares `shard_count` with n. |
| `types/src/{batch,batch_header,protocol}.rs`, `packed_request.rs` (new) | The packed header and records, and the interface above. `add_checks` accepts a shard form. Old batches keep their decoder. |
| `types/src/{remittance,statement_proof}.rs`, `client/src/{client,verifier}.rs`, `cli/src/receipts.rs`, `../python` | Sign version 3, and verify either digest. A journal resends its stored bytes, since the same id in another version is a `conflict`. An appended answer carries the proof, which commands show as `invalid_remittance`. |
| `../docs/wire-format.md`, `../tests/outside`, `../fuzz` | The vectors; the outside terminal's own encoder, and its check that a transfer has one outcome; shard forms in `batch_forms` |

### B. Lanes and consensus

[Coded lanes](coded-lanes.md) records what was built, and where it departs from rules 1 to 10.

### C. Custody, storage and the learner, about 600 lines

| Files | Change |
|---|---|
| `replica/src/custody/state.rs`, `chain.rs`, `storage/src/retention.rs`, `types/src/store.rs` | Rules 13 and 14, with `Store::get_released_height`. Coded blocks count as partial ones, without substitutes. |
| `storage/src/{tracker,history,payload_files,snapshots,storage}.rs`, `lab/src/simulation/disk.rs` | Most uses of `is_full` ask whether a form is worth more than the stored one, or is the own share. A foreign shard form is logged as compact, so the order on disk is compact, shard, full. `packed_block.rs` refers only to compact forms. |
| `replica/src/custody/{mod,jobs,sample,recent}.rs`, `transfer/{payloads,missing_payload,responses}.rs`, `types/src/custody.rs` | Rules 12 and 15. Append `Payload::Shards` and `Payload::Proof`. A fetched item collects k answers, which `CustodyTask::Store` decodes. Catch-up serves compact forms, so a returning member votes before it rebuilds. |
| `replica/src/queries/receipts.rs`, `cli/src/audit/payloads.rs`, `lab/src/simulation/custody.rs` | Answer with a proof; count missing shares; check that correct disks decode every saved request |
| `learner/src/{capacity,model,standings,tuning,conditions}.rs`, `monitor/`, `types/src/measurement.rs` | `coded` replaces `partial` above the full-load limit, unless a mode is pinned. It has the delays of `full`. Rule 11. |
