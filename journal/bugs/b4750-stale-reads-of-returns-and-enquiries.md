# B4750 to B4754: Returns and enquiries trusted replicas that lag

**Found by** a model that tested reads after a result, and had not written them. Each needs only a delay of 200 ms to two replicas.

| Id | Symptom | Cause | Fix and cost | Test |
|---|---|---|---|---|
| B4750 | An enquiry by a reused `TxId` got yesterday's final status. | It is [B4110](b4704-lagging-status-pays-another-spelling.md). | There | There |
| B4752 | A file returned yesterday's credit. | It is [B4107](b4104-gaps-in-repeats-and-originals.md). | There | There |
| B4753 | A return without `RtrId` that 0.5.0 had just paid was paid again under another name of its credit. | The other references were looked up at any height. | They use the height of [B4704](b4704-lagging-status-pays-another-spelling.md), for one more ordered request in each message. | `test_a_lagging_status_pays_no_return_under_another_name`, which fails without the fix |
| B4751, B4754 | During an upgrade, a return that matched two credits took the later one, although upgraded replicas answered within a second. | The wait of [B814](b814-return-of-another-credit.md) omitted replicas that had been late before, and took a transient refusal for an answer. | See below. | `an_upgraded_replica_that_lags_shows_an_earlier_credit` has B4754, and fails without the first fix. Others are below. |

The finder's five scripts pass.

## The evidence that no earlier credit exists (B4751, B4754, B4253)

The first fix waited for every replica, for up to a second. After that second, f + 1 refusals of 0.5.0 still sufficed, although all other replicas ran 0.6.0.
The finder also read in the code that a liar and one correct replica with a shorter history give f + 1 denials (B4253). Neither was shown on real replicas.

- **Fix:** The search needs final replies of n − f replicas, also at its timeout. Unless all of those are denials of 0.6.0, it also waits for each other replica: 1 s while it is silent, and 5 s while it refuses transiently.
  Waiting for as long as such a refusal stands would let one faulty or recovering replica stop every return by name.
- **Cost:** A return by name waits for the fastest n − f replicas instead of f + 1, and stays `PDNG` with fewer. Until n − f are upgraded, one silent replica delays it by 1 s, and one that catches up or lies by 5 s. We did not measure the throughput.
- **Other callers:** The two other users of `has_all_prompt_results` conclude no absence: one ends an incomplete page, and the other returns an archive's unconfirmed page. `find_credit` still takes f + 1 denials; a credit that it does not find is `PDNG`.
- **Test:** `two_denials_do_not_hide_the_earlier_credit_of_lagging_replicas`, `two_denials_are_inconclusive_while_the_other_replicas_are_silent` and `one_replica_cannot_block_the_denial_of_an_earlier_credit`.
  With the former `agreement.rs` and `earlier_credits.rs`, the first two fail. The third passes then too: it guards against a veto by the new wait, and does not show the bug.
  The finder's scripts of B4751 and B4754 still pass. With four real replicas of 0.5.0, returns by `TxId` settled in under 0.1 s, also with one killed, and in 1.3 s with one paused.
