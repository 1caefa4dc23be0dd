# Proving that a statement is complete

A receipt proves a row, but not that no row is missing. Proven balances are not enough either: a debit and a credit of the same
amount can both be left out. The proof had to cover the history of rules version 1, and cost a transfer nearly nothing.

## Options

Only the last was built. The costs of the others are estimates.

| Option | Each transfer | Problem |
|---|---|---|
| The balance and a sequence number in each entry | 32 more bytes in every receipt | The payer learns the payee's balance. Version 1 lacks them. |
| A Merkle tree of the touched accounts in each block | About 4 more hashes on the core thread | Version 1 lacks it. |
| A running sum of debits for each account, and a state root at each close | One addition | It proves whole days only, and the root covers up to 620 million accounts. |
| **f + 1 replicas sign a summary when asked** | Nothing | f + 1 replicas must hold the blocks, and each reads them. |

A summary can take minutes, and a query must not. So a replica returns its signed progress, and the terminal sends it back: no
sessions, no eviction, and a restart loses nothing. The digest covers flat rows, not entries, so that a CSV file can be verified by
itself. It leaves out remittances, which the request digests prove, so a replica signs under partial replication without a fetch.

## The close

A header already covers the net positions after its block. Ending the day with the **block** of the close, not at its entry, therefore gives
certified positions with no new signature, header field or outcome. An outcome that held a digest would have enlarged every entry
in memory. Days are numbered, not dated: a mistyped future date would have blocked all later closes. `not_before` exists because banks
will approve in advance, and whoever holds those approvals could otherwise reset its cap at noon.

## Cost of a transfer

`ledger_benchmark` on an otherwise idle 32-core EPYC, four alternating runs: 555 ns (514 to 558) at efe0cd8, and 570 ns (560 to 580) at
ced4eef. That is 0.2% of a core at 150,000 a second. The only additions on that path are the permission checks and a key row that is
20 bytes longer. Entries, headers and receipts are unchanged.

## What timing found

`scripts/measure_statements.py`, on a machine with a load average of 30 to 130, so only large factors count.

| Case, with 10 million transfers | First version | Change | After |
|---|---|---|---|
| 500 rows of the day before them | 2.8 s, growing with every later transfer | A local file of all balances at each close | 0.03 and 0.06 s |
| Rebuilding the day after them | 5.2 s, likewise | `--after` a signed statement | 0.4 s |
| 668,000 rows with remittances | 25 s; Python 29 s | Four pages of receipts in flight | 18 and 25 s; Python 17 and 18 s |

The first version counted backwards from the current balance, on the guess that banks export a day soon after it ends. An auditor asks
for last year. The checkpoint is a copy-on-write clone that a job writes. It is not replicated, because no replica has to trust
another's. The third gain is within the noise for the command line. A receipts query still rebuilds each block's Merkle tree, which a
statement does not need; a query for bare remittances would save that.

## Faults found

- A review found that a Byzantine signer could serve empty pages for ever. Each signer now has a time limit, which grows only after
  the others have been tried.
- Reading the balance from the tentative instead of the committed state, as a deliberate bug, fails the simulator at seeds 1, 21 and 38.
- A page that the replica ended after 20 ms made `statement` print only some rows, in 2 of 20 runs of the deployment test on a busy
  machine. The client now fills the page.
