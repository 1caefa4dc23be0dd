# Paying a file exactly once

This is the design of release 0.2.0. [One rule](payment-file-reruns.md) has since replaced its checks of edits and journals.

## Problem

A request expires after 30 s, so a rerun an hour later must learn from somewhere what was paid. Release 0.1.0 synced each
signed request to a journal beside the file, and matched rows with it by content. Used as a bank would, that paid 300 for a
file of 100 that was copied and moved, 201 for 101 after the journal was restored from a backup, and reported a second
invoice with the same amount as settled. All three have one cause: a path and a local file decided what was paid.

Now each row carries a reference, and the ledger decides. A run first reads the rows' statuses, 100 to a query, and verifies
the receipts of the settled ones. Submitting every row again would be simpler, but it writes 100,000 entries for each rerun,
and a dry run needs the queries anyway.

## Deriving a reference from a batch id

| Derived from the batch id and | Verdict |
|---|---|
| The line number | Delete a rejected row, and the paid row below it takes a free reference and is paid again. |
| The accounts, and the row's number among those | Catches a changed amount, but has the same fault within one pair of accounts. |
| All cells | A spreadsheet that saves a date in another format pays the whole file again. |
| The accounts, amount and remittance, and the number among equal rows | Chosen. Sorting, inserting and deleting keep it. |

The choice has two gaps.

- A row that differs only in an unsent cell, such as `invoice`, looks paid. Sending the cells would disclose them, so the upper
  half of the request's nonce is a checksum of them. A receipt then shows a difference, and the row is neither paid nor
  reported as settled. The payee sees those 32 bits, salted with the batch id.
- A changed amount is a new reference. So is the survivor of two equal rows of which only the second settled. The ledger cannot
  list a batch, so only the previous results can reveal these, and they stop the run. They never mark a row as paid.
  Paying equal rows in waves of doubling size would close the second case without the results; it was not built.

## After the reference window

Searching history for 100,000 references would read a bank's whole past for each run. Two cheap facts cover the usual cases:
the results name each settlement's position, where a receipt can be verified at any age; and a file that was written within
the window cannot have been paid before it. A fresh copy without results remains undetectable.

## Journals of 0.1.0

Their rows have no reference, so the journal must still count. Matching it by content in every run would report next month's
equal rows at that path as settled for ever. The first run therefore binds each settled request to one reference.
Continuing a run that was killed with its replicas was refused in 2 of 12 trials; the one whose output was kept said `too_old`. The likely cause: the lookup went
out at the wall-clock expiry, and two replicas that had pruned the window reached it before the one with the history. A
lookup now stays undecided while any replica is, and 9 of 9 further trials passed.

## Mistakes found on the way

- A results file has the columns `from`, `to` and `amount`, so it would have been a valid list of payments under a new name.
  Its `wulan_request_id` column now makes it an error.
- `--amount-format` first took any decimals. A user with `1250.0` for minor units, as pandas writes them, would have passed
  `1234.0` and paid ten times the amount. The example's digits are now fixed.

## Input

Two samples were saved in 61 ways each. No variant was read as another amount. Separators, titles, empty rows, byte order
marks and line endings give the clean file's payments. `1.250E+03` stays an error although it is exact here: a spreadsheet
exports the rounded digits that it displays.

Saving the files in about 60 ways each after they were paid found one double payment: a remittance in decomposed Unicode gave
a batch row another reference. The derivation now normalizes it, and the row is a `reference_conflict`.

## Speed

Four local replicas on a shared machine, 100,000 rows with 800-byte remittances, one run each. Normalizing ASCII text and
writing JSON through the 1 KiB buffer of standard output were the waste: without them a dry run went from 4.4 to 1.8 s, and a
rerun, which prints little, from 6.2 to 3.4 s.
