# Final negative statuses of ISO 20022 messages

**Problem.** A hub that reads `RJCT` pays again, or refunds its customer. Release 0.5.0 gave it wherever a lookup found nothing ([B833](bugs/b833-rejection-of-settled-transaction.md), [B834](bugs/b834-rejection-after-lagging-search.md), [B835](bugs/b835-two-final-statuses.md)).

**Rule.** `RJCT` needs a recorded rejection, a first entry that was read and whose comparable content differs, or a defect of the bytes with an unused reference and no expired date. All else is `PDNG`.

This is every place in `gateway/src/messages` and `payment-file/src` that yields `RJCT` for a transaction of a message.

| Place | Status | Evidence |
|---|---|---|
| `RowResult::from_answer` | The ledger's reason | A verified receipt. A message's terms make each recordable rejection final, and the client reports the others as inconclusive. A conflict goes on to `resolve_conflict`. |
| `RowResult::from_status`, for `Rejected` | The same | f + 1 replicas state the record, or the history's verdict on the same content and date. |
| `RowResult::from_entry` | The same, or the payee's | The verified entry at the position of such a status, or a resolution that follows its reservation and that current keys have signed or confirmed ([B1040](bugs/b1040-retired-key-forges-resolution.md)). |
| `resolve_conflict`, with an entry | `AM05` | The record has the same rule and other content, and the verified first entry has another content tag. |
| `resolve_conflict`, without one | `AM05` | f + 1 replicas state that the reference's record is a rejection, so it binds any content. |
| `Derivation::find_record` | `AM05` | A verified entry under one of the return's references returns the same credit with another amount. Or the own reference has an entry of the same rule with another tag, and no claim gives it to another bank's payment. |
| `Derivation::find_record`, for a rejected entry | Its reason | That entry has the return's tag, or returns its credit under the reference that a claim of equal content names. |
| `reject_payment`, recorded | `RC01`, `AG01`, `NOOR`, `DT01`, `FF01`, `CH17` | The receipt of the recorded rejection under each possible reference. The fault persisted under settings read 5 s after the delivery. `NOOR` needs the entry at a stated position, or f + 1 refusals of a certified one. |
| `reject_payment`, unrecorded | The fault, or `AM05` | The defect is in the bytes. At a height ordered after the delivery, each possible reference is unused, rejected, or has a comparable entry with another tag; and the stated date has not expired. |
| `reject_payment`, without a reference | The fault | The bytes have no id under which a copy could have been paid. |
| `separate_returns` | `AM05` | An earlier transaction of the message returns the same credit without `RtrId`. One with other content is first looked up, as above. |
| `send_recall` | `CH17`, `FF01` | The receipt of a rejection that is recorded under the recall's reference. |
| `reject_transaction`, for a recall | The fault | Its ids or its agents' elements are malformed, in any state of the ledger. |
| `read_status`, `answer_credit` | The payment's | One of the first three rows, for an entry that matches every stated value but dates and `OrgnlMsgId`, which are not compared. If the entry is pruned, its record has the stated reference or position. |
| A dry run, in `payment/plan.rs` | That of `DeadlinePassed` | None from the ledger: the row is unpaid, and its deadline has passed by the local clock. A dry run only predicts. |

`GrpSts` `RJCT` without a transaction, an HTTP error and a refused file state nothing about any transaction.

## What the rule leaves open

- An unrecorded rejection does not bind a corrected copy, nor see one that is still in flight.
- A malformed copy without any valid date is rejected if its settlement is pruned and its record has expired.
- `AM05` concerns the content that was delivered. A return with an `RtrId` is other content once a position is added.
- A recall that an earlier release delivered is rejected if this one finds its ids malformed.
