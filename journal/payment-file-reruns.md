# One rule for reruns of a payment file

## Problem

Release 0.2.0 had a check for each known edit: one for batch rows, one for unsent cells, one for old journals. Each missed a
neighbouring case. A file with its results beside it paid again after `000555` became `555`, after the batch id changed its letter
case, and after a reference column was added. A reused batch id and an old journal made unpaid rows look settled. The results were
written only at the end, and dropped rows that had left the file.

Now results and journals both become *records*, and an unmatched record together with an unpaid row stops the run.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Where the records are | A separate state file: users move and back up the results, and would lose it. The visible cells: a spreadsheet strips the same zeros from both files. | `wulan_state`, with hashes, the row count and a checksum |
| How to override a stop | A plain flag stays in a script for ever. | `--new-list` takes a hash of the rows. |
| Records of a replaced list | Keeping them makes a daily file's results grow without bound. | They move to a numbered file. |
| Matching | By reference, then exchanging references among equal payments. It was built first: deleting the first of two equal payments renumbered the second, which `--new-list` would then pay again. | By content. A batch row takes its record's number. |
| Which list a batch row was paid for | The list's hash in the reference: every edit would change all references. | 32 bits of the nonce, kept while a row is pending |
| Rejection of an `unknown` row | Final at once: the earlier request can still settle after the user has changed the row. Unknown for ever: no correction after a crash. | Final once its ledger time is past the earlier expiry. The run waits up to one validity period. |
| Ignored cells under a batch id | Not content: another invoice for the same amount is reported as settled. | Content. A date that is saved in another format stops the run. |
| Parser | The `csv` crate reports no malformed quoting, and checking its output against the source is a second parser. | About 50 lines of RFC 4180. The crate still writes. |

Receipts of 0.2.0 name no list, so its batches stop if their results are missing. A journal of 0.1.0 names none either, so only
the modification times tell a new list with the same rows from its continuation.

## Evidence

`random_edits.rs` runs the library against a model of the reference table. 20,000 seeds passed, with 302,275 finished runs, 15,978
killed ones and 127,346 stops. Each part was then removed by itself:

| Removed | First failing seed | Violation |
|---|---|---|
| The rerun rule | 0 | Paid twice |
| `unknown` in the results before sending | 9 | Paid twice |
| Keeping rows that left the file | 9 | Paid twice |
| The age of a pending row | 9 | Paid twice |
| The wait for earlier requests to expire | 11 | Paid twice |
| The stop when one of several identical rows is removed | 11 | Unpaid, reported as paid |
| The list's hash in the nonce | 106 | Unpaid, reported as paid |
| The final line terminator under `--expected-total` | 65 | Paid wrongly: a total does not cover a truncated payee, reference or remittance |

A second set of seeds adds earlier releases' files, a lying replica, pruned receipts, and windows that change and end during runs. 6,000 pass.
It fails on 0.3.0 (399ce94), first at seed 1: of 400 seeds, 127 paid a row twice and 12 left an accepted file unsettled. Without the liar, those were 115 and 2.
The first set passes there. For that run the library was unchanged, and the model had that release's interface: one replica's statuses, the
current window, and one call that signs and submits. The test writes the earlier releases' files itself; `earlier_releases.rs` reads stored samples.

Two inputs and three results files were saved in 61 to 67 ways each. Every variant was read exactly or refused.

A review against the tests of 0.2.0 found three lost assertions: each batch row's own position and reference, the position in the results, and that
a run holds its journal's lock. A dropped case also hid a fault. With equal payments for invoices a and b settled and the results lost, `--new-list`
on c, a and b paid b again, and listed c as paid once. Version 0.2.0 found each row by a checksum in its nonce, which now covers the whole list. So all three
rows are now a `batch_conflict`.

## Time and memory

The dry run's table library, a `StringRecord` for each row, and reading the results whole took the memory. Cells now share one
buffer, and both files and the table are streamed. A rerun fetches no receipt for a row whose recorded position the reference
table confirms. These changes were not timed separately.

Release builds, run alternately against four replicas of 0.2.0 on a 32-core machine at a load average of 21 to 89. Rows have 62 bytes.
Times are the median of 21 runs for 10 rows, and otherwise the range of three.

| Rows | Step | 0.2.0 | Now |
|---|---|---|---|
| 10 | Dry run, run, rerun | 24, 58, 32 ms | 20, 70, 28 ms |
| 100,000 | Dry run | 1.2 to 1.6 s | 0.5 to 0.6 s |
| | Run | 4.4 to 5.3 s | 4.1 to 5.5 s |
| | Rerun | 1.6 to 1.7 s | 0.6 to 0.9 s |
| 1,000,000 | Dry run | 9.1 to 12.6 s, 2,590 MB | 4.2 to 5.9 s, 526 MB |
| | Run | 42.4 to 44.5 s, 738 MB | 42.1 to 45.6 s, 526 MB |
| | Rerun | 14.1 to 16.8 s, 1,616 MB | 6.6 to 8.1 s, 554 MB |

A run now syncs four times instead of once, which is the likely cause of the small file's 12 ms. One run of a million rows under
a batch id took 48 s and 607 MB.
