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
