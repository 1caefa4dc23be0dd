# Review of coded custody, the estimator and catch-up

A model that had written none of it read the choice of verifiers, the repair rule, rules 11 and 13 to 15 of [coded replication](coded-replication.md), forced cuts,
the salt, the learner's estimator, lane credit, the fetch scheduler and the terminals' backpressure. It assumed at most f faults at a time.

| | Schedule | Effect | Fix |
|---|---|---|---|
| 1 | Two near peers answer each transfer request at once, with one valid item. | A replica that needs 0.44 s **had not caught up after 4 s**. The earlier test truncated only late responses, which rank last anyway. | The better half of the peers takes turns. |
| 2 | A payee prepares two remittances with one salt, in 2^64 steps, and has a correct terminal send one without a reference. | The other is a **proof against that terminal**. This follows from the code: the test shows only that the salts were equal. | [The salt covers the request id](coded-formats.md). |
| 3 | One member seals no batch in every second epoch. | Each change of the live members discarded all samples, so a protocol that was 60 ms slower still ran after 30 epochs. | It discards none. The median of a comparison already ignores a crash during it. |

The reading found no way to settle an unsigned request, to lose a share, to overflow the estimator with reports, or to present a refusal as final.

## The tests

- The pruning test of rule 14 is as strict as its predecessor: f false claims raise no limit, and it now also checks f + 1. That f silent members
  do not delay pruning is no longer promised.
- The estimator's change had removed the test that busy links outweigh a busy CPU, and let another accept any alternation of `coded` and `partial`. Both have
  bounds again, but not the former ones: `partial` may run for up to four epochs, and the busy links are at 110% under it, not 69%.
- The lanes' test cluster now reports half-used links instead of idle ones. Three tests of forwarding fail with idle ones, where a lane now keeps its
  bank's load. A new test covers that case.

## Left open

- No simulation prunes, so rule 14 has unit tests and the model, but no run with faults.
- Faulty banks that change the total load by 60% in every epoch still prevent comparisons. The model's choice then runs.
- One faulty member can keep every repair pending, and the entry queue's limit at 2.5 s, by staying silent.
