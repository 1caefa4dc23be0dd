# K16: a wrong majority of clocks stops the ledger (partly fixed)

- **Found by** the project's own review, and reproduced on real processes by a model that tested the known limits.
- **Symptom.** Three of four clocks are an hour ahead, either with one terminal's for longer than the hold, or at the first start.
  After the correction, every request expires until the true time has caught up.
- **Cause.** Ledger time follows those clocks, and never decreases.

## The first start

**Fix.** In rules version 4, the first time needs a terminal's agreement, as a jump does, unless every member's clock agrees.
Until then ledger time is 0, so nothing executes or expires. The replicas are ready, since the first request or query is the confirmation.

**Cost.** A cluster that starts without one of its members takes no snapshot, does not become idle, and ends epochs only by their block count,
until that member or a terminal appears. A liar can impose that too.

| Other design | Why not |
|---|---|
| Let ledger time decrease until the first request | Headers promise that it never does, the store searches blocks by it, and absences are not recorded, so no replicated rule knows that none was signed. |
| A time in the genesis, from which the first time is a jump | Every bank builds the genesis itself and must get the same digest, so the time would have to be an option. |

**Always waiting for a terminal** also covers a start with all clocks ahead, unless a terminal or a liar agrees with them. It was first built in two variants that were
not kept. These are single runs of four processes without a terminal, from 45 to 105 s after the first start:

| Variant | Log growth in that minute | Epoch | Snapshot |
|---|---|---|---|
| Version 4 | 5.7 KB | 36 | Yes |
| Always wait | 1.6 MB, which is 2.3 GB a day | 3 | No |
| Always wait, and allow idleness at ledger time 0 | 5.3 KB | 1 | No |

The second fixed the case with all clocks ahead, but 8 of 262 simulator tests failed, because health checks and timers needed ledger time.

**Under rules version 6 the first time always needs a terminal.** Until then, the median that awaits confirmation is a *provisional time*, which may decrease.
Epochs, idleness and health use it, and nothing that a terminal can see does. So a new cluster is ready, becomes idle and decides as before.
A first variant without that showed another status and no decisions on every new cluster, which the dashboard's tests noticed.

A model that tested this fix found that it backdated the first request to an idle new cluster by up to 30 s, past its deadline (B1701): the first block ignored its cut's timestamp.
That bound now covers it, which `first_block_with_requests_is_at_most_a_second_behind_its_cut` shows.

The same model found that the fix let a cluster of version 5 idle at time 0, where that bound does not apply, and that the timeline dated early events 1970 (B1703). Both are fixed.
A lane that is closed before the first request stays closed until then (B1702); the cluster is idle meanwhile.

It costs a snapshot before the first request or query, and `ledger_time` is 0 until then.
An unused cluster has no hold, so most clocks and a terminal's that jump together are followed at once. `rebuild-statement` fails on it, and its first lookup can be `unknown`.
The simulator's startup now includes a query, which shifts every run's timing.

## A confirmed jump

A model that had written none of this code checked each proposed fix by argument. None was built.

| Proposal | Why it fails |
|---|---|
| Detect the wrong jump | Up to the correction, the replicas get the same inputs as after a real suspension of an hour with one stale clock. There the jump must be followed. The monotonic clock does not separate the cases: a suspension stops it, and a restart resets it. |
| A quorum approves large jumps | Payments would no longer resume by themselves after a long outage, which is promised too, and takes no wrong clock. |
| Lower ledger time afterwards | A request dated inside the skipped hour may have a proof of absence, so its payment may have been signed again. Absences are not recorded. The request would become valid, and pay twice. |
| Terminals date requests by ledger time | It is safe, but changes every client. Ledger time would also stand still for that hour, so receipts would be misdated and nothing would expire: at 60,000 requests/s, the duplicate table would gain 216 million entries. |
| A longer hold | Clocks can be wrong for longer than any hold, and every real outage lasts that much longer. |

### No complete fix keeps the promises

This holds for any rule, and for any change of the terminals. It uses three promises:

1. After an outage, payments resume by themselves once the [hold](../../docs/ledger-time.md#jumps) has passed.
2. Ledger time never decreases.
3. Nothing executes after its expiry in ledger time. An instant payment expires 15 minutes after the acceptance time that its hub states.

Take a run A in which all members are down from the time T to T + 1 h, and every clock is right. By (1), a payment with the acceptance time T + 1 h settles. No payment settles before its date, less a permitted lead of seconds,
so a block of about T + 1 h is certified. In run B they restart at once, with all clocks and the paying terminal's an hour ahead, and the other terminals are silent.
Each replica has the same disk, clock readings and messages as in A, so it certifies the same block.

The clocks of B are then corrected. By (2), every later block has a time of at least T + 1 h, and by (3) no payment that is accepted in the next 45 minutes settles, however its request is dated.
A jump of more than 7 days does the same to standard payments. Only an input that differs between A and B could help, such as an operator's approval or a trusted clock: the first breaks (1), and the second is one more clock that can be wrong.

A second model, which had not written this argument, accepts it for what it treats: all clocks ahead, and instant payments. It found two gaps, where a partial fix is not excluded and none was tried:

- **Most clocks, but not all.** With 16 to 20 of 31 clocks ahead, more than f clocks differ from run A. A rule that needs 21 clocks for a jump keeps the three promises. Excluding it takes a fourth: that 15 wrong clocks are tolerated.
- **Other requests after a jump of less than 7 days.** Standard payments, undated transfers and reads all fail today, and the argument says nothing about them. The table above calls dating by ledger time safe, so they stay unfixed because of its cost, not because a fix is impossible.

## Tests

`payments_resume_after_a_wrong_first_time_is_corrected` and `payments_resume_after_most_clocks_were_ahead_at_the_first_start` failed before the fix.
`new_cluster_with_a_member_down_is_ready_and_its_first_request_starts_ledger_time` covers the wait.
`payments_resume_after_every_clock_was_ahead_at_the_first_start` was expected to fail before version 6. `payments_resume_after_all_clocks_were_ahead_at_the_first_start` and
`new_cluster_without_terminals_becomes_idle_and_stays_ready` simulate it. `payments_resume_after_a_confirmed_jump_is_corrected` is expected to fail.
