# Final negative answers

**Problem.** A hub that reads `RJCT` pays again, or refunds its customer. Release 0.5.0 gave it wherever a lookup found nothing ([B833](bugs/b833-rejection-of-settled-transaction.md), [B834](bugs/b834-rejection-after-lagging-search.md), [B835](bugs/b835-two-final-statuses.md)).

## ISO 20022 messages

**Rule.** `RJCT` needs a recorded rejection, a first entry that was read and whose comparable content differs, or a defect of the bytes with an unused reference and no expired date. All else is `PDNG`.

"Pruned" includes a block whose archives are unavailable, or whose receipt cannot be confirmed. This is every place that yields `RJCT` for a transaction of a message.

| Place | Status | Evidence |
|---|---|---|
| `RowResult::from_answer` | The ledger's reason | A verified receipt. A message's terms make each recordable rejection final, and the client reports the others as inconclusive. A conflict goes on to `resolve_conflict`. |
| `RowResult::from_status`, for `Rejected` | The same | f + 1 replicas state the record, or the history's verdict on the same content and date. An imported rejection answers any content. An undated return's `TM01` needs every block since its credit, and no such return. |
| `RowResult::from_entry` | The same, or the payee's | The verified entry at the position of such a status, or a resolution that follows its reservation and that current keys have signed or confirmed ([B1040](bugs/b1040-retired-key-forges-resolution.md)). |
| `resolve_conflict`, with an entry | `AM05` | The record has other content under the same rule, or is of a payment without a remittance, and the verified first entry has another content tag. |
| `resolve_conflict`, without one | `AM05` | f + 1 replicas state that the reference's record is a rejection, so it binds any content. |
| `find_latest_result` | `AM05` | The record is an imported settlement, or has another rule. The verified entry that settled under the reference has a comparable content tag, which differs. |
| `restore_record` | The earlier reason | f + 1 replicas state that the history has an instant verdict under the reference, and that its latest verdict, of any content, is that rejection. No excluded block follows it. Under a `TxId`, its verified entry is of no later day ([B4200](bugs/b4200-later-rejection-is-imported.md)). The ledger then records it as an imported verdict. |
| `compare_attributes` | `AM05` | The verified remittance of the copy that settled has other attributes in the supplementary data of the transaction itself. It is not recorded, and becomes `PDNG` once that remittance is pruned. |
| `Derivation::find_record` | `AM05` | A verified entry under one of the return's references returns the same credit with another amount. |
| `Derivation::find_record`, for a rejected entry | Its reason | That entry has the return's tag, or returns its credit under the reference that a claim of equal content names. |
| `Derivation::find_claimed_result` | The ledger's reason | A claim of equal content names the reference, whose verified entry is a rejected return of the same credit. |
| `reject_payment`, recorded | `RC01`, `AG01`, `NOOR`, `DT01`, `FF01`, `CH17` | The receipt of the recorded rejection under each possible reference. The fault is an ambiguous element or an oversized supplement. Any other, such as an irregular id, a part that no transaction carries, or a payee's bank that f + 1 replicas state as closed, persisted under settings read 5 s after the delivery. `NOOR` needs the entry at a stated position, or f + 1 refusals of a certified one. Beside a transfer without a `TxId`, it also follows from another credit with the stated one. |
| `reject_payment`, for a return without `RtrId` | Its fault | It sends no request. f + 1 replicas state an earlier record of an invalid transaction under its reference, whose verified entry has its content tag. |
| `reject_payment`, unrecorded | The fault, or `AM05` | The defect is in the bytes. At a height ordered after the delivery, each possible reference is unused, rejected, free again for the stated date, or has a comparable entry with another tag; no spelling with other spaces has its content; a return without `RtrId` has no claim that leads to another result; and the stated date has not expired. |
| `reject_payment`, without a reference | The fault | The bytes have no id under which a copy could have been paid. |
| `separate_returns` | `AM05` | An earlier transaction of the message has the same content and name of its credit, and no `RtrId`. That holds in any state of the directory. One with other content is first looked up, as above. |
| `send_recall` | `CH17`, `FF01` | The receipt of a rejection that is recorded under the recall's reference. |
| `reject_transaction`, for a recall | The fault | Its ids or its agents' elements are malformed, or no element names the payer, in any state of the ledger. No element is ambiguous, and no name has inner white space. |
| `pay_row`, for a closed payee | `RC01` | The same receipt, after f + 1 replicas have stated that the bank is closed ([B4108](bugs/b4108-pending-for-ever.md)). This place is later than the second check below. |
| `reject_payment`, recorded, beside another record | That record's, or `AM05` | The answer to the request that would record the fault, as in the first six rows. |
| `find_earlier_return`, if the credit is not found | The earlier reason | The verified latest entry under its reference has its tag, and is a rejected return of any date, or the record of an invalid transaction that binds its date. Without `RtrId`, also `find_claimed_result`. |
| `check_new_transactions`, for an irregular id in a file | The earlier reason, or `AM05` | As for an unrecorded `reject_payment`, at any height, but only with a verified entry. |
| `apply_results`, in `migration` | The earlier one | The local results of a release before 0.5.0, which it then imports. |
| `read_status`, `answer_credit` | The payment's | One of the first three rows, for an entry that matches every stated value. A date, or else `OrgnlMsgId`, counts only beside a `TxId` alone; a rejection has no message, so it answers no enquiry whose other ids come without a date. If the entry is pruned, its record has the stated position, or the stated reference and nothing else is stated that the entry could contradict. |
| `prefer_return` | The return's | The same, for a return with that `RtrId`. The record of an invalid transaction counts only at a stated position, or if a credit has the stated UETR. |
| A dry run, in `payment/plan.rs` | That of `DeadlinePassed` | None from the ledger: the row is unpaid, and its deadline has passed by the local clock. A dry run only predicts. |

`GrpSts` `RJCT` without a transaction, an HTTP error and a refused file state nothing about any transaction.

### What the rule leaves open

- An unrecorded rejection does not bind a corrected copy, nor see one that is still in flight.
- A malformed copy without any valid date is rejected if its settlement is pruned or excluded, and its record has expired.
- `AM05` concerns the content that was delivered. A return with an `RtrId` is other content once a position is added.
- An enquiry with only a `TxId`, or with a UETR and any date, gets the status of the latest payment with it, also if a later one is on its way. That can be the rejection of a repeat whose first record had expired or was dropped ([B4250](bugs/b4250-status-of-another-use.md)).
- A retained record is the latest under its `TxId`. If an equal instant payment has reused that id on a later day, the first one's repeat as a standard payment gets the later result ([B4251](bugs/b4250-status-of-another-use.md)).
- A gateway of 0.5.0 answers `ACSC` for a copy with other attributes.
- A recall that an earlier release delivered is rejected if this one finds its ids malformed.
- A copy of a delivered recall that is too large, or has a part that no transaction carries, is rejected if the first one's record has expired, or if 0.5.0 delivered it under another name of the original ([B4252](bugs/b4250-status-of-another-use.md)).

## Requests, files and reads

The command line, Python and the gateway take these from the client. Two models that had not written either table have checked both against the code, one after the other, and the tables include their corrections.
The second searched the sources of 50d3bd65 for every negative status. It reproduced two places, now fixed, that lacked evidence: B4200, and a malformed copy of a return without `RtrId`, which was not looked up under its claim ([B4202](bugs/b4202-malformed-copy-of-a-return.md)).
It missed that an enquiry by `TxId` can get an earlier day's rejection from lagging replicas, which a tester then showed (B4750).
It only read the other cases above, and did not read the replicas' proofs of absence, `find_statement_doubt` or the feed's pruned remittances again.

| Place | Answer | Evidence |
|---|---|---|
| `Status::Rejected` of a command, `rejected` in Python | Exit code 3 | The verified receipt of a rejection, or of the verdict that the request repeats. Without `--final-rejection` it concerns only that request. A rejection that says nothing about other copies is inconclusive. A lookup of a reference whose entry is pruned or imported has only f + 1 statuses, of any content and day. An undated return's `return_window_ended` needs f + 1 replicas that have every block since the credit, and no such return. |
| `verify-receipt`, and `rejected` over HTTP | Exit code 3 | That request's receipt, which an HTTP caller must verify. |
| `Confirmation::Refuted`, `find_statement_doubt` | `invalid`, exit code 6 | A block proof, or f + 1 members. |
| The event `release` | The end of a reservation | A verified row of the feed. |
| `accept`, `decline` | Exit code 3 | The verified receipt that has ended the reservation in the other way. |
| A row of a payment file, in `Payer` | `rejected`, and exit code 3 for the run | A recorded rejection, or one that repeats after every earlier request has expired ([B816](bugs/b816-rejected-row-settles.md)). Also a conflict, or f + 1 statuses of a record or of the history. |
| A dry run of a file | Exit code 3 | It only predicts: the rows' statuses, and their deadlines by the local clock. |
| `look_up_execution` | `never_executed` | f + 1 members have signed the absence with current keys, which each does only after the request's expiry. The id of an idempotent operation is inconclusive instead, if its signer has marked it so, as the SDKs do. |
| `resolve_unexecuted` | `never_executed` | Those absences, or the verified receipt of another request with the id. Only an operation that is not idempotent gets it. |
| `run_find_payment` | `not_found`, exit code 3 | Every block of the period is readable up to a known end, and has no settlement, open reservation or funding order with the reference. Another party's indexes do not count: the blocks are then verified ([B836](bugs/b836-find-payment-denies-settlements.md)). |
| `classify_too_old` | `too_old` | f + 1 members have refused, every other member has given a final reply without the data, and a probe shows that the query was not too old by their clocks ([B841](bugs/b841-too-old-for-what-exists.md)). |
| `GET /events` | 410 | That `too_old`, for a block or for the first row's remittance. An absent member gives 503. |
| A feed's row of a two-phase payment | A pruned remittance | That `too_old`, for its own block's query ([B840](bugs/b840-remittance-marked-as-pruned.md)). |

A replica's own HTTP interface relays one replica's refusal, which is no verdict. `None` needs f + 1 replicas from `find_credit`, and n − f from `find_earlier_credit`. It is final nowhere: the first gives `PDNG`, and the second lets a return pay the only match.

## The seeded test

`test_no_transaction_gets_two_final_statuses` runs an even seed under rules version 5, and an odd one under version 6, where it also drops the instant records early. CI runs two seeds, and `WULAN_STATUS_SEEDS` sets their number.
Seeds 0 to 11 passed. Release 0.5.0 fails seed 0, with both `ACTC` and `RJCT` for a recall. Only an instant payment that has expired unpaid or unanswered, and the follow-ups of an unpaid one, may stay `PDNG`.
