# B6601: A changed recall answer got `ACTC`, and was not delivered (fixed)

- **Found by** a model that tested an upgrade from 0.5.0.
- **Symptom:** A gateway of 0.5.0 delivered a camt.029 with `PDCR`. Another with `RJCR` under the same `Assgnmt/Id` then got `ACTC`. No upgrade is needed for that: a changed answer that also has a part which no transaction carries did the same.
- **Cause:** A content tag covers only the transaction. `Sts`, `Case` and `Assgne` are compared through the claim, which 0.5.0 did not make and which a faulty message did not have to match.
- **Fix:** `ACTC` needs a matching claim. Without one the status is `PDNG` with `AM05`, also for an unchanged repeat of what 0.5.0 delivered within the last standard lifetime.
- **What failed:** We first compared the delivered document. But the receipt of a repeated recall has no position of the first one, so that would take a scan of the feed.
- **Test:** `test_a_changed_answer_without_a_claim_does_not_pass_for_the_delivered_one`.
