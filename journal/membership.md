# Banks, nodes and committees

One number named a bank, its process and its vote, so the genesis fixed all three. There are now three numbers.

| Number | Names | Used by |
|---|---|---|
| `BankId` | An owner of accounts | The ledger and terminals |
| `NodeId` | A process and its disk | Links and storage |
| `ReplicaId` | A dense index in one committee | Lanes, protocols, certificates and the learner |

The replica translates between the last two at its edge, so the protocol crates keep their arrays and bit sets. The alternative, sparse ids in every crate,
would have changed each loop over the members.

## Observers

An observer is a replica that stays in catch-up. It asks for certified blocks, executes them and compares the roots, with the code that a lagging member uses.
A push stream would save one round trip, but would add a second path for blocks and a queue for each observer in every member.

The ledger lists the observers, because they see all accounts: that is the consortium's decision, and not one operator's. They share one transfer quota,
so that their number does not change a member's worst load.

## Banks

A new bank is a row in the state. Closing forbids credits but not debits, so the bank can pay out its balances, and it needs no scan of the accounts.

## Handover

Key replacement used to take effect with the certificate of its block. That certificate shows only that one correct member has the block, so three mechanisms helped
the others without a quorum: cuts fetched along the hash chain, signatures on request, and a withheld signature of the outgoing member. Each had had a bug.

Now nobody leaves a committee until a quorum of the next one has stored the last block. Before that the old committee is intact, and ordinary consensus helps its laggards.
Afterwards ordinary catch-up does. The three mechanisms are gone. A quorum of old signatures would add nothing: f + 1 prove the block, and the acceptances prove that it is available.

Each committee gets new lanes, protocol instances and indexes, so those crates never see a change. Every frame carries the committee's number, and all lanes restart above
every earlier position, so no statement of one committee has a meaning in the next.

A new code for each committee would make every terminal's shard root depend on the committee, and every stored block on its own code. One code for the ledger's life needs
neither, and limits how far the size can move while replication stays coded.

Replacing a running member's keys stays, because after a theft the old node must not have to cooperate, and the bank may have only one machine.

## What the handover still needs

It is not released. `lab simulate --member-changes` samples removals, readmissions, new nodes and new banks, with the adversary, twins and a thief of retired keys.
About 1,600 such seeds ran on three successive states of the code, and none on the last. No sweep ran to its end, so that count is an estimate from the seed numbers.

Open bugs:

- **Loss of pruned history.** Seats move before the new nodes' archives have the pruned blocks, and former members' archives are no source. After all seats have moved, the manual's condition
  for destroying the old nodes holds, and no current archive has those blocks. Only the fault margin shows it. A candidate must be able to restore its archive, and be ready only afterwards.
- **A smaller committee's f outlasts it.** After a change from 4 members to 7, two current members of the genesis can sign a backdated receipt that `verify-receipt` accepts without a note.
  That is within the new f, and contradicts `docs/guarantees.md`.
- `summary.committees` has `since_s` in place of `start_s`, and no `member_count`. A scenario cannot have both changes and a back office.
- For about a second after a handover, the fault margin is 0 or lower.

Open failures:

- `lab simulate --member-changes --seeds 321..322` failed in one sweep. Alone it has never ended, even in 400 s. The cause is unknown.
- `upgrade::repaired_damage_after_the_snapshot_counts_as_a_fault_until_the_next_one` fails in four runs of five, and has failed once without the handover. The block that it damages ended an epoch, so a snapshot may have copied it.
- `test_keys.py` finds a stored change that equals none that the replicas serve. The cause is unknown.
- `test_members.py` starts its new nodes on one operator port, so the second cannot run.
- `lab simulate --seeds 2255..2256 --replicas 7` once reported lost shares on an intact disk. It passes now, and the cause is unknown.
- `--refresh-plans` replaced six stored plans, and was still searching after 18 minutes.

Not run: most of the Rust suite on the last code, clippy, `tests/history`, most of `tests/outside`, the fuzz targets, the model's larger bounds, and a change from 31 to 34 to 31 members.
The model omits shards, and statements that cross committees. The ledger's property test does not generate `SetMember` or `RemoveMember`.

These bugs have fixes. The tests of the fork, the prefetcher, the slow candidate, the terminal and the certificate have not been run without their fixes.

| Bug | Regression test |
|---|---|
| A lagging member entered a committee with a speculated block, and committed that in place of the certified one: a fork. | The plan `speculation-before-a-handover` |
| Recovery from a smaller committee's snapshot dropped the logged batches of a new lane. | `restart_from_a_snapshot_of_a_smaller_committee_replays_the_new_lane` |
| The prefetcher indexed a lane that no longer existed. | `batches_of_a_removed_lane_are_not_prefetched` |
| A candidate behind slow links always counted as lagging, and never became ready. | `candidate_behind_slow_links_becomes_ready_under_load` |
| A terminal asked for changes only after an invalid receipt. If it knew only former members, it got `not_ready` for ever. | `terminals_learn_of_new_members_from_the_nodes_that_have_left` |
| During a handover, a member looked up its archive's duties under another member's index, and reported itself healthy. | The plan `archive-gaps-during-a-handover` |
| Long metadata requests to peers that kept failing used up the quota of a snapshot fetch. | `refusals_for_the_served_rate_do_not_restart_a_snapshot_fetch` |
| A certificate counted as unforgeable with the f of its own, smaller committee. | `signers_of_a_smaller_committee_must_exceed_the_current_fault_bound`, not run |
| A faulty lane that delayed its shards kept every candidate from becoming ready. | The plan `faulty-lane-delays-a-candidate`, not run with the fix |
| A new member owed no archive until it had attested, so the margin was too high. | The plan `new-member-owes-the-archive`, not run with the fix |
