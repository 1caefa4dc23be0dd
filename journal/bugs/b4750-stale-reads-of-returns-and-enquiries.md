# B4750 to B4754: Returns and enquiries trusted replicas that lag

**Found by** a model that tested reads after a result, and had not written them. Each needs only a delay of 200 ms to two replicas.

| Id | Symptom | Cause | Fix and cost | Test |
|---|---|---|---|---|
| B4750 | An enquiry by a reused `TxId` got yesterday's final status. | It is [B4110](b4704-lagging-status-pays-another-spelling.md). | There | There |
| B4752 | A file returned yesterday's credit. | It is [B4107](b4104-gaps-in-repeats-and-originals.md). | There | There |
| B4753 | A return without `RtrId` that 0.5.0 had just paid was paid again under another name of its credit. | The other references were looked up at any height. | They use the height of [B4704](b4704-lagging-status-pays-another-spelling.md), for one more ordered request in each message. | `test_a_lagging_status_pays_no_return_under_another_name`, which fails without the fix |
| B4751, B4754 | During an upgrade, a return that matched two credits took the later one, although upgraded replicas answered within a second. | The wait of [B814](b814-return-of-another-credit.md) omitted replicas that had been late before, and took a transient refusal for an answer. | It ends once every replica has a final reply or a failed connection, f + 1 upgraded ones deny an earlier credit, or a second has passed. A silent replica then costs each return by name that second, until f + 1 are upgraded. | `an_upgraded_replica_that_lags_shows_an_earlier_credit` has B4754, and fails without the fix. B4751 has only the finder's script. |

The finder's five scripts pass. An upgraded replica that lags by over a second still counts as absent, which is what remains of B814.
