# Unverified answers

Several bugs had one cause: a client acted on what one replica said beside a proof. A receipt proves one entry. It does not prove that the
entry moved money, belongs to a page, or still holds its reference. This is the list of such answers, and what decides each now.

| Answer | What one replica could do | Decision |
|---|---|---|
| The holder of a reference, or none | Confirm an unpaid transfer | f + 1 current replicas |
| Reference statuses and the window | Make a file pay twice | f + 1 replicas, in `reference_statuses.rs` |
| A page's outcomes, scope and order | Show false, repeated or foreign credits | `is_valid_page`, and a failover |
| A page's rows, `next` and `is_complete` | Omit credits, skip all future ones, or never end | The prefix that f + 1 pages share |
| The oldest retained block | Skip history | No later than that of a correct replica |
| `too_old` | End `feed --follow` | f + 1 replicas, a reply of the home replica, and too few others that hold the block or may return |
| Another lasting refusal of a query | Choose the reason during an outage | f + 1 equal ones |
| No currency | Change the meaning of amounts | f + 1 replicas |
| No key changes | Hide new keys, or stall a confirmation | f + 1 replicas; any one can supply a change |
| A table's rows and `next` | Hide a key, or exhaust memory | f + 1 equal pages |
| Open net positions | State any position, or an old one | f + 1 equal answers, at a height between those of two correct replicas ([B173](bugs/b173-net-positions.md)) |
| A statement's signatures | Form a certificate across a key change | Verified as a whole, and collected again after a change |
| A statement's rows | Abort the export | Errors count only once the rows verify |

`ReplicaPoll` sends one signed query to the home replica and f others, with a substitute for each that is unreachable or was late.
It asks the rest after a refusal, a disagreement or 250 ms, and repeats each query until the timeout.

## What remains one replica's word

| Answer | Why |
|---|---|
| Completeness of a page whose blocks f + 1 replicas have pruned | The bank's own archive may be the only copy. Only the home replica is trusted so, and only where no other archive contradicts it. Each row is still checked and proven, and the page must end in a pruned block. |
| Balances and net positions in a table | They differ between heights, a table has no height to ask for, and no client acts on them. `balance` and closed days give proofs. |
| The background refresh of keys in a process's first minute | It would open f + 1 connections for every command. An unknown signature, a statement and `members` each cause a further refresh. |
| Anything over HTTP | The API speaks for one replica. The manual says what the caller must compare. |

## Options for pages

| Option | Result |
|---|---|
| Check each page alone | Stops false credits, but not omissions or an endless feed. |
| Return only the position after the last proven row as `next` | A quiet bank's position would fall behind pruning. |
| Bound `next` by the height of f + 1 replicas, and change replica after a stall | Three rules, and it still omits rows. Changing replica also exposes a bank with a correct one to other members' omissions. |
| The prefix that f + 1 pages share | Chosen. One rule, for f + 1 times the reads. |

## The test

`crates/cli/tests/commands/lying_replica` puts a proxy with replica 0's keys before a real cluster. For sixteen calls, a payment file among them, it alters each field of each
answer to a seeded value, replays true old answers, and gives every refusal. Each call must give the true result. In place of a statement's summary
and of receipts, the liar also sends a statement's progress, and a valid proof that another request's remittance is invalid, each with every field altered.
The cluster has no long statement and no inconsistent request, so these two answers are never true in this test. The liar sends net positions
in their old form too, and the test asserts that it has covered all 15 kinds of answer. Notices and short receipts are not altered.

Its first run gave no wrong result, but showed that a signer that answers `busy` held a statement for a whole query timeout.
A signer now gets 1 s at first, and longer only after the others have been tried.
