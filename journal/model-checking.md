# Model checking

**Problem.** Twice, 200,000 simulator seeds missed faults that one reading found. They needed a faulty set that moves, and a message
that the simulated attacker never sent. [The manual](../docs/model-checking.md) describes the models that resulted.

## Choices

| Option | Result |
|---|---|
| Whole `Mempool` and `Protocol` instances as states | Not tried. They cannot be cloned or hashed, and their timers would make every state distinct. |
| Stateright's actors, with a network in the state | Not tried. If any sent message can arrive at any time, the senders' histories already are the network. |
| **Small models around the product's `Tally` and `compute_plan`** | 1.1 million states for a lane with two repairs, and 66,000 for three views |
| Four repairs of a lane | Stopped at 4.7 GB after 140 s. Each repair multiplies the states by 7 to 9. |

A weakened safe-value rule alters the reports before the real rule sees them, so there is no second implementation. Stateright reduces
symmetry only in its depth-first search, whose traces are long. The states therefore hash their members in sorted order, and the search is breadth-first.
Stateright 0.31 also overwrites a counterexample with later ones while any other property is open: a five-step trace came out with nine. So each search for a defect has one property.

## What the search finds

| Rule | Violation | Steps | States |
|---|---|---|---|
| Version 2: `Decided` stays buffered across a repair | A fork. With a fixed faulty set there is none. | 11 | 8,154 |
| Version 2: the sender states its ack's incarnation | A forged batch commits | 12 | 106,039 |
| Version 2: a holder refuses a certified batch's full form | A halt | 7 | 18,762 |
| Five weakened safe-value rules | A fork | 10 to 14 | At most 29,150 |

The halt needs only one restart at n = 4. The schedule from the review had two.

## What it found in the fixed rules

Both became part of the definition of a faulty member. No code enforces them.

1. **A rejoin does not repair a member that has lied.** It sends an ack for its next incarnation, which the network delays until the rejoin has
   executed. With the next faulty member that is f + 1 acks for a forged batch. The model is clean if an incarnation cannot be predicted. But the attacker had
   the key, and could have copied it, so only a key change counts as that repair.
2. **A pending batch can outlive its only correct holder.** A faulty member and one correct holder make a third replica ack the compact form. The first is repaired,
   the holder fails, and the batch commits without a correct full copy, or halts the ledger after a restart. The fetch that follows a rejoin narrows this, but it is skipped at a quorum of
   acks and forgotten in a restart. Coded batches have no such state, since each voter stores its own shard.

## State counts and times

CI also visits 1,544,356 states of `references` in 17 s, with five ticks, lifetimes of up to two and tables of two records. With `is_two_phase` it has three ticks, and the larger bound four.
The variants of `Defect` are ten weakened rules for references, five for reservations, two ways in which a statement outlives its author's repair, five weakened safe-value rules, three unsynced records, three weakened assumptions and seven weakened rules for shards.

Times are from one run on a shared, saturated AMD EPYC machine: on one thread in CI, and otherwise on six.

| Model | n | Views | Repairs | States | Seconds | In CI |
|---|---|---|---|---|---|---|
| `lane` | 4 | | 2 | 201,904 | 1.4 | Yes |
| | 4 | | 3 | 1,394,000 | 8 | |
| `announcements` | 4 | | 2 | 175,830 | 1.6 | Yes |
| | 7 | | 0 | 1,992 | 0.1 | Yes |
| `slot` | 4 | 3 | 1 | 581,905 | 7 | Yes |
| | 4 | 2 | 2 | 60,960 | 0.4 | Yes |
| | 4 | 4 | 0 | 2,986,511 | 17 | |
| | 4 | 3 | 3 | 13,403,769 | 76 | |
| Coded `slot` | 4 | 3 | 0 | 291,492 | 6 | Yes |
| | 4 | 2 | 2 | 291,081 | 3 | Yes |
| | 4 | 4 | 0 | 12,762,241 | 211 | |
| | 7 | 2 | 0 | 446,983 | 14 | |
| `shards` | 4 | | 3 | 86,089 | 0.3 | Yes |
| | 7 | | 1 | 26,958 | 0.2 | Yes |

CI also checks two views at n = 7, and both `slot` models without the fast path.
