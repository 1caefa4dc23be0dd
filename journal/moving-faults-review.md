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
[a trace of the model](model-checking.md#what-it-found-in-the-fixed-rules) away, no code enforces it, and the fault margin does not see it. The guarantees now say so.
They had also left two limits to other pages: a lost share counts until it is rebuilt, and retired keys count for ever towards backdated receipts.

## Read without a finding

| Suspicion | Why it fails |
|---|---|
| An executed batch's full form is still refused. | Its cut is forced in every later view, which makes it valid without that form. |
| In the upgrade, a peer corrupts a batch's signature, so that a correct member is named and declared absent. | The batch id covers every signature. |
| Two outgoing members confirm each other's key change. | A client that knows the change refuses their transport keys. |
| Replaying old blocks yields a state that depends on the first snapshot. | The new tables are written only under version 3. |
