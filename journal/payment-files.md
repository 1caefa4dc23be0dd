# Paying a file exactly once

## Problem

A request's id is a key and a creation time, and it expires after 30 s. So a row cannot carry a permanent id that the ledger
deduplicates, and a rerun an hour later must learn from somewhere what was paid.

## Options

| Option | Verdict |
|---|---|
| Derive the creation time from the row | Impossible: it must be near the ledger's time. |
| Search the bank's feed for equal transfers | One replica's word, and it cannot tell today's rent from last month's. |
| Record the number of the last paid line | Wrong with requests in flight, and after any edit. |
| Sync each signed request to a journal before sending it | Chosen. What the journal lacks cannot have executed, and the ledger can prove the fate of what it holds. |

One sync covers 512 requests. Results are not synced before they are used, because a lost one is looked up again.

## Matching rows

Line numbers break when a user sorts the sheet, and a digest of the whole file breaks when a spreadsheet saves it. Rows
therefore match by content, as a multiset. That alone pays twice when someone corrects the amount or the remittance of a
row that was paid, because the corrected row looks new. The sign of a correction is a paid row that has left the file
together with a similar unpaid one, and that stops the run. Refusing every file from which a paid row had gone was simpler,
but deleting the paid rows and running the rest is what people do. A row whose payee and amount both change counts as new.

## Mistakes found on the way

- The first version sent every unresolved request again on a rerun, also those whose rows the user had just deleted. Those
  now wait for their expiry and are only looked up.
- A first run with a key that was not enrolled blocked the file for good. Its requests were refused, a refusal is not final,
  and replicas would not look up the ids of a key that no bank owns. They now do.
- A results file has the columns `from`, `to` and `amount`, so it would have been a valid list of payments under a new name.
  Its `wulan_request_id` column now makes it an error.
- `--amount-format` first took any decimals. A user with `1250.0` for minor units, as pandas writes them, would have passed
  `1234.0` and paid ten times the amount. The example's digits are now fixed.

## Input

Two samples were saved in 61 ways each. No variant was read as another amount. Separators, titles, empty rows, byte order
marks and line endings give the clean file's payments. `1.250E+03` stays an error although it is exact here: a spreadsheet
exports the rounded digits that it displays.

## Speed

100,000 rows take 3.3 to 4.2 s against four local replicas on a shared machine. One thread signs and syncs while two send
and verify. That is well inside the aim of 10 s, so nothing was tuned. A replica queues 64 reads of its disk, so at most 32
lookups run at once. A rerun after a SIGKILL halfway, with all requests expired, takes 2.8 to 4.1 s.
