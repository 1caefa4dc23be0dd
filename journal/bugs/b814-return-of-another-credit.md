# B814: A return took another credit than the one that it named

- **Found by** models that tested the gateway, the payment files and the open leads, and had not written them.
- **Symptom:** A return with one credit's `OrgnlTxId` and another's position settled, and reached the payer as a verified message. After a reuse of a `TxId`, a return of the first credit took the second.
- **Cause:** The function from which references derive drops `OrgnlTxId` beside a position, and it also served to select and to check the original. No message compared the ids that only the remittance has.
- **Fix:** That function is frozen. `Original` holds all that a transaction states, and compares it for returns, enquiries, answers, recalls and the receiver's check of a document. It fetches the remittance if an id needs that. A reservation's position leads to its result.
  [B831](b831-one-replica-selects-a-credit.md) covers the lying replica.
- **Cost:** One more read for a transaction with such an id. A hub that quotes a wrong `OrgnlEndToEndId` is now refused.
- **Test:** `test_an_id_that_contradicts_the_original_stops_a_return`, `test_a_return_follows_a_reservation_to_its_settlement`.

## Two credits with one name

The gateway took the latest, because no query found the earlier one. It now walks back through all credits of that name, and pays only if one matches. Two matches give `PDNG` with both positions.

| Way to find an earlier credit | Result |
|---|---|
| Scan the feed, as a file does | Rejected: at a bank's usual rates it never ends within a call's 25 s. |
| A new kind of query | Rejected: a replica of 0.5.0 closes the connection, and a terminal cannot learn a replica's release. |
| **A second form of `credit`**, with a bank number that none can have | Chosen: 0.5.0 decodes it, and answers that it has none. |

A replica that lags could also hide the later credit, so the gateway searches again after 5 s if a credit with that `TxId` is old enough to have a successor.

- **Cost:** One more search for each return by name, and 5 s for one by `TxId` of a credit that is older than 30 s. A return that matches two credits needs the position.
- **Limits:** One receipt proves an earlier credit, so the client needs n − f final replies, and [waits for the other replicas](b4750-stale-reads-of-returns-and-enquiries.md). If none of 0.6.0 answers by then, the gateway still takes the latest match.
  Refusing instead would stop every return by name at a gateway that is upgraded first. During an upgrade, that wait slows each such return to the slowest replica's round trip. A pruned credit is no candidate; a stated date keeps its return from taking a later one ([B1510](b1510-date-of-original-is-ignored.md)).
- **Test:** `test_a_return_that_matches_two_credits_takes_neither`, `one_replica_can_neither_hide_nor_invent_an_earlier_credit` and `one_upgraded_replica_shows_an_earlier_credit`, which fails without the wait. `an_earlier_credit_is_found_without_an_upgraded_replica` is expected to fail.

The finder's script reuses a `TxId` on its day, which [B810](b810-uetr-settles-again.md)'s fix now prevents. A copy with the same check reaches that under rules version 5, and under version 6 by a record that is dropped early.
It fails on 0.5.0, and passes on 50d3bd65 under both versions, also without its trigger.
