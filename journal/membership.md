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

It is not released. These passed on nearly this code: the model with its seven defects, the directed simulations, the process test, 500 seeds of five replicas,
499 of 500 seeds of seven, and `scenarios/membership.toml` (every request saved, longest gap 0.6 s, debug build on four cores).

Open failures:

- `transfer::refusals_for_the_served_rate_do_not_restart_a_snapshot_fetch` fails. The fetch never restarts, but reaches only 350 kB/s and misses the timeout. The run has no change of members. The cause is unknown.
- `lab simulate --seeds 2255..2256 --replicas 7` reported lost shares on an intact disk, after restarts under open errors and without any change. The cause is unknown. Later commits have changed the timing.
- Seven stored plans pass but miss their marks, and need `--refresh-plans`.

Not run:

- The Python suite, the fuzz targets, the model's larger bounds, `restarted_ackers`, and the integration tests of `ledger`, `storage`, `archive`, `gateway`, `consensus` and most of `mempool`.
  The `upgrade` and `commands` suites last ran in full before the final fixes.
- 20,000 seeds, a change from 31 to 34 to 31 members, 64 real replicas, and a review by someone else.

Not covered:

- Seeds change the seats only without the adversary and the thief, and a node's number there equals its bank's. Only the process test and the scenario add new nodes.
- The model omits shards, and statements that cross committees. The ledger's property test does not generate `SetMember` or `RemoveMember`.
- No Python test verifies a receipt across a change of seats, and the independent checker does not know `admit` or `remove`.

The first 900 runs found four bugs, so expect more:

| Bug | Regression test |
|---|---|
| A lagging member entered a committee with a speculated block, and committed that in place of the certified one: a fork. | None. Store a plan with the mark `downloaded_block_replaces_speculation`. |
| Recovery from a smaller committee's snapshot dropped the logged batches of a new lane. | `restart_from_a_snapshot_of_a_smaller_committee_replays_the_new_lane` |
| The prefetcher indexed a lane that no longer existed. | None |
| A candidate behind slow links always counted as lagging, and never became ready. | None |
