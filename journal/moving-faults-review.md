# Review of the fixes for a faulty set that moves

A model that had written none of the fixes read the tallies, catch-up, the handover, the upgrade, ledger time and custody under
`partial`. It assumed at most f faults at a time. It did not review coded replication. Each finding was confirmed by a failing test.

## Findings

| | Schedule | Effect | Fix |
|---|---|---|---|
| 1 | Six of 31 members order timestamps a day ahead, and get new keys. Before those seal a batch, ten others do the same. | **Ledger time moved by a day**, which expires every request for that long. The liars supply the hold and the terminal's time themselves. | A new key lowers its lane's timestamp to ledger time. |
| 2 | In the upgrade, one member invents a block that lists a valid batch twice. | All six replicas certified it, and **none stored it**: a settled transfer without a receipt, and a gap in every history. | Batches must be in increasing order. |
| 3 | A lookup gets one absence, learns that its key is retired, and gets f more. | A false proof that the request never executed | The set is verified when it is complete. |
| 4 | An enrolment is answered `already_applied`, and an older revocation follows. | The confirmed enrolment was undone. | That answer counts as a write. |
| 5 | A bank submits a proposal without `created_at` late. | It undid a later decision, such as a suspension. | It is superseded by any proposal with that field. Two without it cannot be ordered. |
| 6 | A terminal signs a bank action that is in effect. | It got `already_applied`, which discloses a freeze whatever its permissions. | Only the admin key gets that outcome. |
| 7 | A member claims to have pruned everything, and is repaired. Then f others claim that. | No payload is required below the tip. | A repair resets the claim. |
| 8 | A member accuses a holder, and is repaired. Then f others do. | A correct holder counts as failed. | A repair removes the member's accusations. |

Findings 1, 3, 7 and 8 have the cause that `Tally` was to remove. It covers peers' messages, but neither the replicated state nor the terminal.
Complaints and the `leaderless` round clock also count without it, and affect only speed.

## The tests

All 17 tests of the earlier review exist under their names. The three that sent `Decided` now buffer a quorum of commit votes.

A loop over 4 and 31 replicas hides a larger case that cannot fail, because the smaller one fails first. So the 11 regression tests were run
with 31 replicas first and their fixes reverted. Three had passed that way: their batch named every member as a holder, which is valid only
for four, so nobody acked it. They now assert the acks, and all 11 fail with the expected violation.

## The rule for repaired members

Requiring a key change after a lie is sound: the attacker had the key. The clause on pending compact batches is different. It assumes
[a trace of the model](model-checking.md#what-it-found-in-the-fixed-rules) away, no code enforces it, and the fault margin does not see it. The guarantees said so until a replica
withheld its claim of the repair's epoch while it held such a batch, or one restored from its log. The `lane` model checks that rule in place of the assumption.
They had also left two limits to other pages: a lost share counts until it is rebuilt, and retired keys count for ever towards backdated receipts.

## Read without a finding

| Suspicion | Why it fails |
|---|---|
| An executed batch's full form is still refused. | Its cut is forced in every later view, which makes it valid without that form. |
| In the upgrade, a peer corrupts a batch's signature, so that a correct member is named and declared absent. | The batch id covers every signature. |
| Two outgoing members confirm each other's key change. | A client that knows the change refuses their transport keys. |
| Replaying old blocks yields a state that depends on the first snapshot. | The new tables are written only under version 3. |

## Second review: relaxed checks and fixes of halts

Another model read five relaxations of the simulator and three [fixes of halts](thief.md#what-else-it-found). It found no safety fault within the
fault bound. It wrote no test, so each verdict is an argument from the code.

| Relaxation | Verdict |
|---|---|
| The ack check exempts executed positions. | Sound. No position executes twice, and `check_batch` verifies the batch that did. |
| A member with stolen keys counts as rebuilding. | Sound: the key change voids its custody acks in the product too. But the adversary does not wait for the rebuild, and one excess over f silently disables the check for lost payloads for the rest of the run. |
| A header signature may rest on a durable snapshot. | Sound. The digest must still be the chain's, and a snapshot is signed only after its blocks' certificates are durable. |
| A rotating member counts as faulty. | Sound, and stated in `docs/keys.md`. The table in `docs/guarantees.md` has no row for it. |
| The operator abandons a rotation after `too_many_key_changes`. | It hides a liveness limit: f faulty members with new keys and no batch block the replacement of every other member's replica keys, without a timeout. `is_refusal_final` and the checker's `may_lose_quorum` also count keys that have been active, so they can accept a wrong rejection. |

| Fix | Why it is safe |
|---|---|
| The handshake counts the outgoing key. | It counts only until the replica has the change's proof, and is among the f faults until then. `has_legacy_history` starts an upgrade only at height 0, where no change has executed. |
| The mempool takes the incarnations at its start. | They are the values that `advance_lanes` sets, and the acks of earlier incarnations stop counting sooner. |
| A member signs the headers that a snapshot skipped. | Each signed digest is a verified change's header or an ancestor of it. The requester only selects the change, and without one nothing is signed. |

Signing on request left two weaknesses:

- It trusts the change's proof alone. Beyond the bound, f + 1 keys of one committee can forge a change for a replica that lacks the real proof, with
  arbitrary ancestors below that replica's snapshot. The replica signs them with its current key, whatever epoch they name.
- After any change, each peer could demand up to 256 signatures from the core every 500 ms, indefinitely, and only for the 256 blocks below the change.
  Now a job signs at most 64, and none if the member stores the lowest block, so the demand ends when its history is filled. Any stored child
  also proves the headers, so the distance to the change no longer matters. A request still costs up to two block reads.

## The detailed rules at bcc580e8

[The manual](../docs/thresholds.md) has the outline. These are the constants and special cases, for 31 members.

The faulty members may change. If a statement outlived its member's repair, it would
make f + 1 with those of the next f faults. So each statement has an *author*:

| Part | Comes from | Rises with |
|---|---|---|
| Member | The link | |
| Key generation | The receiver's driver, from the transport key that authenticated the message | A replacement of that key, once it is executed or its proof is known |
| Incarnation | The ack, or the position of an owner's batch. For other messages, the receiver's state on arrival. | An executed rejoin, new signing key or closure of the lane |

**A statement counts only while its author is exactly the current one.** A claim of a later incarnation is dropped, not kept. A correct
member repeats its acks, so a receiver that is behind loses only time.

Three things outlive a repair:

- **A conclusion.** A stored batch that f + 1 acks have proved valid stays valid.
- **Votes and signatures in their epoch**, because others may hold them in a certificate. An epoch accepts only the keys with which it started.
  Messages for the next 4 epochs are buffered, and are dropped if their author ends first.
- **Ordered records**, such as complaints, accusations and the timestamps behind ledger time. They are part of the replicated state, and expire by its rules.
