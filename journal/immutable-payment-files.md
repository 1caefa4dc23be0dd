# Immutable payment files

**Problem.** The ledger forgot a reference while it still accepted the payment, and knew nothing of lists. The client made up for both with modification times, results files as state,
a search for leading zeros, and requests that could not settle. A copy without its results still paid twice (K10, B249). That design is in
[payment-file-reruns.md](payment-file-reruns.md); its last commit is f09f054.

**Decision.** Each row signs its list's date, and a run first declares the list's id, date and row hash. A run is then a function of the file and the ledger.
[B812](bugs/b812-changed-list-id-or-date.md) added the checks of a changed id or date, which can only stop a run.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where are the id and the date? | In the file | An option: scripts would pass today's date. A default id from the file name or the rows: a copy or an edit changes it. |
| Can a spreadsheet change the id? | An id needs a word, or an apostrophe before it | `2027-01` becomes `Jan-27`, which moves K10 from the reference to the id. |
| An id returns with another date | Derived references omit the date, and their content includes it, so equal rows conflict | The date in the reference pays a redated, half-paid file twice. The date nowhere reports next week's wages as settled. |
| Which rejections are final? | Those of messages and derived references | All of them: one overdraft would bar an invoice number for a week. |
| What identifies an unpaid row? | An explicit reference, derived from the original's | A derived list id alone: when the set of rejected rows grows, the next file needs another id and pays the first rows again. |
| White space in a quoted remittance | Trimmed | Saving a file drops quotes, and the row would conflict with itself. A content tag would make rows incomparable with `transfer --reference`. |
| Which ISO elements are refused? | All but a list | A list of refused ones missed `XpryDtTm`, which a later version added. |
| A time without an offset | Refused | In the ledger's zone, a change of that zone would move a payment by more than the instant lifetime. |
| Old results | Imported once, with an option | Without one, next month's equal rows at the same path would count as paid by the journal of 0.1.0. |

**Wrong first guesses.**

- A row whose status is `settled` seemed to need no request. But a copy with a later date outlives the record, unless it is sent and renews it. The status query now answers `needs_renewal` for it.
- A conflict seemed to be a certain `RJCT`. But the ledger compares accounts, which come from the account map, not from the message. The client now compares the first entry's content tag, and answers `PDNG` if that entry is pruned.
- The first version required a word in every id. A half-paid file with the batch id `1` could then not be finished.

**Costs.** A first run orders one more request before its rows. Users lose editing in place. A row with its own reference has no recorded rejection, so after expiry it is `unknown`.

Three alternating runs against four local replicas, at a load average of 60 to 73 on 32 cores, showed no difference beyond the noise:

| Seconds | f09f054 | Now |
|---|---|---|
| One row | 0.030 to 0.098 | 0.038 to 0.091 |
| 100,000 rows | 4.5 to 6.5 | 4.8 to 7.4 |
| Their rerun | 0.8 to 1.2 | 0.7 to 1.6 |
| A pacs.008 of 50,000 | 3.1 to 4.6 | 2.8 to 4.7 |

**Tests.** `no_payment_is_made_twice_or_misreported` runs the real ledger below a model of the client. Its lying replica refuses requests and submits them later, and confirms stale statuses.
Forged answers stop at the client's verification, which `crates/cli/tests/commands/lying_replica` tests with real replicas.
