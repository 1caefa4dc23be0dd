# The warnings that apply with default settings

A model that had not written the code listed 26 warnings of the manual of 0.5.0 that apply without any option. A warning is no fix, so a second model went through them.
Each is fixed, is an open bug with its own entry, or has the argument why no default can remove it. The arguments rest on reading, not on runs.

A third model checked them by reading. It found no flaw in D7, D8, D12, D14, D16 to D20 and D26. It rejected five arguments:

| | Objection | Result |
|---|---|---|
| D1 | It shows only that a fix is incompatible. The command could require a reference and a date. | **Open** [in part](#d1-a-required-reference) |
| D22 | The directory later becomes the replica's home, so a separate one would keep those keys off that machine. | **Open**: [built and withdrawn](#d22-d23-d25-required-options) |
| D23 | The command could require the choice between a theft and a routine change. | **Open**, likewise |
| D24 | An omitted regulator loses its right to read. Under `full`, members could report that as they report plaintext. | Reported |
| D25 | `enrol` could require a range, or an explicit option for all accounts. | Built and withdrawn; it gives no wrong result, loss or leak |

A fourth model checked the new arguments by reading. It accepted D24 and D25, rejected D22, and rejected D1 and D23 in part. The text below has its corrections, and `defaults.rs` a test for each open one that is expected to fail.

## Wrong results and double payments

| | Warning | Result |
|---|---|---|
| D1 | A transfer without a reference pays each time it is signed, and an undated one again after 7 days. | **Open**; see [below](#d1-a-required-reference). |
| D2 | A UETR with a new date pays again after its record has expired. | [B810](bugs/b810-uetr-settles-again.md) |
| D3 | A file with a new id or date pays again. | [B812](bugs/b812-changed-list-id-or-date.md) |
| D4 | A truncated CSV pays a cut amount, and the complete file is then refused. | **Fixed** by [B811](bugs/b811-truncated-list.md), and B812 offers the added rows. A file that is cut between rows equals a shorter list; it pays only whole, correct rows. |
| D5 | After `rejected`, an earlier request may still settle. | **Fixed** for files by [B816](bugs/b816-rejected-row-settles.md). A single command reports its own request, truly, and only its caller knows of an earlier `unknown` one. Recording every rejection would forbid the retry after a top-up, and waiting would delay each rejection by 40 s. A retry under the same reference pays once. |
| D6 | The gateway's `RJCT` may be unrecorded, or hide a settlement. | **Fixed** by [B833](bugs/b833-rejection-of-settled-transaction.md) and [B835](bugs/b835-two-final-statuses.md); see [final negative statuses](final-negative-statuses.md). An unrecorded one is a defect of the bytes, which every delivery of them has. `AM05` is true of the second transaction. |
| D7 | After a stall, a payment settles after its deadline by the clock. | **No fix**: a block that may have committed cannot be dated again ([K11](receipt-time-bound.md)). |
| D8 | An old disk signs again. | [K5](bugs/k5-old-disk-votes.md). `marker_file` can have no default: it helps only on a volume that is not rolled back with the data, and only the operator knows one. |
| D9 | `verify-receipt` accepts a forged old receipt. | **Fixed** by [K24](bugs/k24-retired-keys.md). An offline verifier without the proof of the change has the inputs of one from before it. |
| D10 | Listed balances, and HTTP answers without a proof, are one replica's. | **Fixed** for lists by [B1311](bugs/b1311-one-replica-states-listed-balances.md). An HTTP call reaches one replica, which could forge any agreement that it reported without signatures; `balance`, `proven_feed` and statements have proofs. |
| D11 | `audit` passes with `unchecked` signatures, and the margin rests on an old scrub. | **No wrong result.** A thin form lacks the signed bytes, so one member's disk cannot show them, and the audit counts them. The scrub is [B191](bugs/b191-deleted-archive-files.md). |
| D12 | After an upgrade, a copy of a file of 0.1.0, or an old message at a new path, can pay again. | [B817](bugs/b817-list-without-its-tag-key.md) and [B819](bugs/b819-old-unpaid-row.md) cover what has a record. **No fix** without one: such a copy and a new list with equal rows are the same input. |
| D13 | Clocks that are ahead together stop all payments. | [K16](bugs/k16-wrong-majority-clocks.md). Requests are refused, and none gets a wrong result. |

### D1: a required reference

The command could require `--reference` and `--date`. That would protect a caller that has an invoice number and omits it, but no caller without stored state.

Two equal payments must both settle, whatever the interface.
So take a caller that has stored nothing. Its repeat and its second payment are the same program in the same state, and supply their arguments in the same way.
If the arguments are required, it makes them up, as in `--reference $(uuidgen) --date $(date +%F)`, and the repeat pays again. If it derives them from the amount and the accounts, its second payment is reported as settled and never paid, which is worse.
The command cannot see where an argument came from. The same holds for the date: one that is read from the clock at the repeat makes a new payment after 7 days, exactly like none.

A caller that does store something is safe today if it uses that: a reference and a date, or with the request id that the command prints before it sends.
No result is wrong for the others either: a run without a receipt exits with 4 or 5, says that it may still execute, and prints the `lookup` that decides it.

We declined the requirement for compatibility. It would stop every script of 0.5.0 that pays without a reference, in a release that banks install under load, and the shortest repair is the made-up reference above.

| Other design | Why not |
|---|---|
| Record unresolved requests in a local file | It misses a repeat on another machine or after a restore, and stops a real second payment after each outage. |
| Search the history before each undated payment | It fails after pruning, and the manual lets a bank reuse an expired reference. |

Neither was built.

## Data loss

| | Warning | Result |
|---|---|---|
| D14 | Without `reading.key`, a bank loses its remittances. | **No fix.** Whoever could restore the key could read them, and only the two banks and a named regulator may. The ciphertexts stay, and each counterparty can disclose its texts. `keygen` keeps earlier keys and overwrites none. |
| D15 | A payer can settle with an unreadable remittance. | [B872](bugs/b872-invalid-envelope-looks-like-missing-key.md). Replicas cannot check a ciphertext that they may not read; the payee sees whose fault it is, and can decline or return. |
| D16 | The archive is in the home directory, so one disk holds both copies. | **No loss** within the fault bound: pruning needs a quorum of archives, and the margin counts that disk as one member. [B882](bugs/b882-archive-takes-the-reserve.md) fixed the full disk, and [B805](bugs/b805-only-archive-under-a-waiver.md) the margin under a waiver. |
| D17 | `coded` loses remittances with 23 disks instead of 31. | **No loss** within the fault bound of 10. The uncopied blocks are [B153](bugs/b153-history-below-gap.md), and lower the reported margin. |
| D18 | The upgrade makes decisions of 0.1.0 and 0.2.0 impossible to replay. | **No loss** of a block or a signed report, and the audit says which decisions it has not replayed. The replay needs those releases' learner and its unsigned state, which the upgrade's step 2 tells the operator to copy. |

## Leaks and excess authority

| | Warning | Result |
|---|---|---|
| D19 | An upgraded cluster keeps sending plaintext, and old remittances stay readable. | **No fix.** The upgrade cannot create the banks' secret keys or replace their terminals, so requiring encryption would stop their payments. Every member has stored the old texts, and certificates cover them. |
| D20 | Every member sees accounts, amounts, references, times and sizes. | **No fix.** Each replica executes the transfer and compares its reference. A hashed invoice number could be guessed, and would break the payee's match. |
| D21 | A saved receipt holds the text and its key. | Its file mode is **fixed** by [B1312](bugs/b1312-receipt-is-readable-by-all.md). Proving the text is the receipt's purpose, and it opens no other payment. |
| D22 | `keygen --home` puts the admin, reading and tag keys beside `replica.key`. | **Not changed**; see [below](#d22-d23-d25-required-options). `reading.key` cannot follow permissions, since a payer encrypts to a bank, and forward secrecy would contradict reading the retained history. |
| D23 | After `publish-keys`, a stolen previous key stays in use for an hour. | **Not changed**; see [below](#d22-d23-d25-required-options). A cut-off replica cannot know of a revocation. |
| D24 | A payer and a faulty replica can send plaintext or omit the regulator. | Both are now **reported**. [B869](bugs/b869-plaintext-is-not-reported.md) has the fix for a cut-off replica, and why no rule can stop a faulty one. |
| D25 | A terminal key debits every account of its bank, and a narrowed key can confirm a guess. | **Not changed**; see [below](#d22-d23-d25-required-options). A repeat must get its first result also from a narrowed key, so an equal guess is told from a conflict; it needs the reference, the accounts, the amount and the text. |
| D26 | Every local user can pay through the gateways of `testnet` and read the operator endpoints. The lab's keys are public. | **No leak.** `testnet` and the lab hold invented money, and `gateway` itself needs `--client-ca` or an explicit `--without-tls`. The operator endpoints are read-only, are on loopback, and name no account, terminal or remittance. |

### D22, D23, D25: required options

We built all three proposals, in 22 files. `init` refused a home with the bank's other keys unless it was on loopback, a replacement of published keys needed `--revoke` or `--routine`, and an enrolment needed a limit or `--all-accounts`.
The commands' tests of D22 and D25 passed. We withdrew them, because each stops a command that the manual of 0.5.0 gives, and the last two also the reproduction scripts that use it.
So they are possible, and the question is whether the default alone does harm, and whether they would prevent it.

| | Does the default alone give a wrong result, a loss or a leak? | What the requirement would change |
|---|---|---|
| D22 | Yes, within the fault model. No process reads or serves the keys, but a hacked replica in that directory can pay from every account and decrypt the bank's history. The manual's production step copies only `replica.key`, which no command enforces. | It would close that path. Another directory of the same user would still pass, since no command can put a file on another machine. |
| D23 | A routine change leaks nothing. After a theft, the SDKs leave the stolen reading key within two minutes. An HTTP terminal that does not poll keeps it for the hour, as does a terminal its only tag key. `--revoke` saves that time. | A script adds `--routine`, and is then as wrong after a theft. It would remind a person who types the command. Revoking by default would refuse running terminals' payments at each routine change, and end the promised hour. |
| D25 | No. A key has no right until the admin signs its enrolment, and then exactly those that the command's help states, within that bank. | A script adds `--all-accounts`. No default can know a narrower range. It would stop a person who forgets a limit. |

A person's omission is thus the only case that D23's and D25's requirements prevent, and it remains. `init` and `keygen` say which keys to move, which is no fix.

### D1, D22, D23: no fix keeps the commands of 0.5.0

A model that had written none of the above looked for one.

**D1 and D23.** In each, the harmful run and a run that the manual of 0.5.0 promises have the same arguments, files and ledger state. So no program can treat them differently.

| | The harmful run | The equal run | What 0.5.0 promises for it |
|---|---|---|---|
| D1 | A `transfer` without a reference, repeated after its output was lost | A second, equal payment | "A new payment each time it is signed" (`paying.md`) |
| D1 | An undated reference, repeated after its record has expired | The reuse of that reference | A new payment (`guarantees.md`) |
| D23 | `publish-keys` after a theft | The same command for a routine change, since copying a file leaves no trace | "Replicas accept the previous keys for an hour" (`encryption.md`) |

Refusing or revoking in the second column therefore breaks the fourth. A question on a terminal would do so too, for anyone who runs the documented command there.

**D22.** The deployment page runs `wulan start --home alder`, and then, as the same user and without further input, `wulan admin … --key alder/admin.key`.
Whoever gains that user's rights can run the second command, wherever its key is stored and however it is encrypted. So only a break-in that stays inside the replica's process could be stopped, by confining that process.

We tried that with a launcher that used Landlock to deny reading the three files, and nothing else that existed. Four real replicas became ready, the admin command worked, and a confined `cat` could not read `admin.key`.
But Landlock only grants, and a grant for a directory covers all its files. So each other file of the home needs its own grant, which does not pass to a file that replaces it.
After a renewal of `api.crt` by a rename, SIGHUP logged "Permission denied" and kept the old certificate; without the launcher it loaded the new one. That breaks another documented step, and `genesis.changes.json` is replaced likewise.
A privileged parent that passes such files to the replica could avoid that. It is a new process model, and would still leave the keys to a break-in through any other program of that user or of root.

## Release 0.7.0: the choices are required

The sections above declined each fix because it broke a documented command. This release breaks them, and gives the step.

| | Now | What stays |
|---|---|---|
| D1 | `transfer` and Python's `sign_transfer` need a reference, or `--allow-unreferenced`. | A reference without a date is safe for 7 days only. HTTP and Rust callers choose an operation, which is explicit already. |
| B812 | A new list without a `reference` column needs `--derive-references`. A declared list needs nothing, so a half-paid one can be finished. | With the option, a copy under a new id and date equals a new list. |
| D22 | Beyond loopback, `keygen` needs `--bank-keys` outside the home, and `init` and `start` refuse a home with an admin, terminal, reading or tag key. | Under a genesis from before rules version 7, `start` only warns, since existing homes must open. No command can keep a key off a machine. |
| K5 | Beyond loopback, a new config needs `--marker-file` or `--without-marker`. | Existing configs are unchanged. |
| D23 | Under rules version 7, replaced keys end after 3 minutes. The SDKs use no directory that is older than 2 minutes, and a request lasts 30 s. | No option lengthens that, so the files must reach the terminals before `publish-keys`. |
| D26 | A gateway needs `--client-name` or `--any-client-name`. | |

- **Rejecting unreferenced transfers in the ledger** would also cover HTTP. It needs a permission for each key, and would stop the lab's scenarios and every terminal that stores signed requests instead, which is safe.
- **Making `reference=None` the explicit choice in Python** was simpler, but a lookup that finds no reference would pass it silently.
- **Both choices are also environment variables**, so that an existing script needs no edit, and can run against two releases.
- **The usual check of a server's name** would let `*.bank.example` pass for the hub, so the gateway compares the certificate's DNS names as text.
