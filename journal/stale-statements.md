# Statements that outlive their author

A review found a fork, a settled unsigned transfer and false evidence, each with at most f faults at a time. In each, a member's statement
still counted after its repair. Acks were retracted by one rule, buffered consensus messages by none.

## One rule

| Option | Result |
|---|---|
| Clear each buffer at a repair | It misses messages in the node's queue, and those between a change's execution and its certificate. |
| Store the generation with each statement | Not built: every ack would compare 31 entries. |
| Store one revision with each tally | Chosen. While no member is repaired, a count is one comparison and a bit count. |

Votes are not voided within their epoch: another member may hold them in a certificate. So an epoch keeps its keys, and the member counts
as faulty until that epoch has ended everywhere. For the same reason a rejoin cannot repair a liar, whose key has signed in advance.

Requiring the exact incarnation broke two things. The lab's liars claimed `u64::MAX`, so their false acks stopped counting, and only one test
noticed. And a member that had executed its own retirement acked in an incarnation that lagging peers did not know, which halted a handover.

Three alternating runs on an overloaded machine gave 320 to 513 µs of CPU for a PBFT block before, and 374 to 594 µs after. That resolves nothing.

## `Decided`

It is removed. If f + 1 correct replicas commit a slot, they certify its block. Otherwise f + 1 time out, and a later view decides it again.
Its gain under loss was never measured.

The removal alone did not fix the fork. Commit votes are counted without their signatures, so f + 1 members that are repaired in turn, and f
later ones, fork the ledger through the same buffer. The tests in `repairs.rs` do that.

## The full form of a certified batch

Holders refused it because acks were in flight, which a restart of the ackers ends. Serving every request would cost copies whenever acks are
late, and logging weak certification a record for each compact ack. The refusal now lasts one fetch timeout.

## Arrival times

A proposal counts from its arrival only if it is votable at the first poll. Otherwise a leader could look timely by proposing a batch that it
withholds. Of 120 reseeded copies of seed 28339's plan, 1 failed without the arrival time and none with it. The plan itself no longer fails without it.

Seed 864 barred a correct leader too: it had scheduled a fetch during a time of 360 ms syncs, and sent it at 2.0 s. Scheduled fetches now follow
falling estimates, and that one leaves at 1.44 s.
