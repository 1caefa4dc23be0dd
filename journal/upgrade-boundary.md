# The last block of an earlier release

This design was deleted after f09f054. [Its successor](upgrade-from-votes.md) keeps the checks of invented blocks for versions 1 and 2.

## Problem

[The first upgrade](upgrades.md) kept the highest block that f + 1 logs held. A receipt has f + 1 signatures, but f of its
signers may deny the block, which was then discarded. A block that one correct member has logged must be kept, and one that one
liar has invented must do no harm. From outside, the two look alike.

Such blocks are common. Release 0.2.0 was killed under load, one replica just after the others. That replica alone had logged
the last block in 7 of 41 runs with four replicas, and in 2 of 40 with six.

## Options

| Option | Why not |
|---|---|
| Stored header signatures | A log holds them only inside a certificate, which is synced lazily |
| Stored votes | They prove the cut, not the header. The header also covers the ledger time and the decision, and only the old learner could tell two decisions on one cut apart. The first journal entry was wrong to call this exact. It would also keep the record formats of seven protocols in two versions |
| Keep the old learner and controls, and derive the block | Exact, but it doubles the replicated code for each release |
| Take the longest log on trust | One liar settles any transfer |

Chosen: do not ask whether the block was committed, but whether it could have been. Replicas fetch it with its full batches,
verify the signatures and execute it. An invented block that passes is an ordering of valid requests, at a time that has passed.

That needs the old ledger rules, so applying recorded results gave way to executing entries. It made the code smaller: version 1
differs from version 2 in two places (an enrolment needs no proof, and the payee is checked first), against 120 lines before.

## What it costs

- **Every member must answer, or be declared absent.** Any silent member could be the one correct signer. No timer can decide that.
- **A liar can stall the upgrade**, by an invalid block or by a valid one that conflicts with another log. Every failed check
  waits and names the member, and none discards a block. So a mistake in a check cannot lose a receipt either.
- **Proposals can differ**, because a liar can show a valid block to some members only. Accepting a value that a quorum proposes
  is then unsafe if proposals may change, and stalls for good if they may not. Since all members are awaited anyway, rounds in
  lock step are cheap: a unanimous round decides, and f + 1 votes carry a value into the next. A liar that equivocates in every
  round can prolong them; a rotating arbiter would end that, at three steps a round.

## State of version 2

| State | Decision |
|---|---|
| Identities | Read from the snapshot, and followed through the blocks' key changes |
| The heights that have partial batches | The same. They follow the old learner in the snapshot, so the decoder searches for them from the end |
| Custody acks | Replaying them exactly needs the old controls, so they reset. A reset alone would make every member read its whole history before anything is pruned. So each starts from its own last ack, which needs no agreement |
| Reasons and scores | Shared with version 3, and only ever appended to, so that `explain` keeps one wording |

The first sample had four replicas, where all are holders and no compact batch exists. The stored one has six.

## Runs

Once for each earlier release, 31 replicas were killed while paying 3,000 rows. All were ready 2.2 s (from 0.1.0) and 3.6 s (from
0.2.0) after the start of a debug build, on a shared machine. With a quorum in place of a unanimous round, the randomized test of the
agreement finds two accepted boundaries at seed 111.

## Audit after pruning

Replaying from the oldest stored snapshot would cover two snapshot intervals of a retention of days. The learner's state is
in a snapshot's first chunk, so each bucket now keeps one such chunk with its certificate, and the audit resumes there.
