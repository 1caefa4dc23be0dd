# The view change of the stable-leader protocols

**Problem.** Five protocols need a leader change that is safe with a fast path, that a faulty member cannot block, and that
is small at n = 31 with a full pipeline. Sizes marked *computed* were not built.

## What a NewView carries

| Option | Size with 30 locked slots | Signatures to verify |
|---|---|---|
| PBFT's: 21 reports, each with its certificates and cuts | 1.7 MB (computed) | 13,000 |
| Reports with claims; one certificate and one cut for each slot | 145 KB (computed) | 650 |
| **Claims and one certificate for each slot; cuts follow as proposals** | 106 KB (measured) | 21 + 11, and 21 for each lock that the receiver lacks |

The third also removes a code path: a forced slot is an ordinary proposal whose digest must match the plan.

## A report that names a cut nobody has

A faulty member can claim a digest without a cut. The leader could fetch it, but it cannot tell an absent cut from a slow
answer. Instead a report counts only if every cut and certificate is attached. That costs about 80 KB for each report with 30 open
slots (computed), to the leader alone. Any quorum of counted reports then yields a `NewView`. A replica therefore locks
only on a proposal that it holds and has voted for.

A checkpoint that nobody serves is the same problem: see `review.md`.

## When a replica leaves its view

PBFT leaves on its own timer, and that replica is then lost until the others follow. In an epoch of one or two seconds it
would also end every fast path. So a timer only sends an unsigned request, and a quorum of requests moves the view. The price is
one delay for each view change: 25 ms of the 270 to 300 ms that a killed leader costs at a 50 ms round trip.

A request is never withdrawn. So f faulty members and one correct replica that timed out once can change the view once.
Epochs are short, so this was accepted.

## Checking the tests

Each bug was applied alone. *First seed* is the lowest failing seed of 100 for any protocol.

| Bug | Scripted tests that fail | First seed |
|---|---|---|
| A lock always beats votes (the published Zyzzyva rule) | 1 | none |
| Votes win a tie against a lock | 3 | 45 |
| A cut's view is that of its highest vote | 1 | none |
| Votes match only within one view | 1 | 14 |
| The commit quorum is one too small | 2 | 1 |
| The fast path needs n − 1 votes | 5 | 0 |
| f `Decided` messages decide | 0 | 16 |
| A vote leaves before its sync | 1 | 0 |
| The lock is not persisted | 2 | 0 |
| The entered view is not persisted | 0 | 0 |
| A backup keeps the old view's plan | 10 | 3 |
| The forced digest is not checked | 1 | 9 |
| HotStuff-2 commits without consecutive views | 1 | none |
| HotStuff-2 ignores its lock | 1 | 64 |
| A certificate counts one signer repeatedly | 1 | none |

None survives, but the seeds alone miss four and the scripts alone miss two. Random twins rarely build the three-view
schedules that break a safe-value rule.
