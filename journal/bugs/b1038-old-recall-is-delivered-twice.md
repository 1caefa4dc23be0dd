# B1038: A recall that 0.5.0 had delivered was delivered again with its position

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** The other bank got two events for one `Assgnmt/Id` and original.
- **Cause:** Release 0.5.0 made no claim, and the gateway probed only the reference of the new copy.
- **Fix:** Before its claim, the gateway probes the references of all names of the original. The content tags of two names differ, so a record there gives `PDNG` with `AM05`.
- **Cost:** Up to four more concurrent requests for a new recall or answer, and no record.
- **Test:** `test_a_recall_without_a_claim_is_not_delivered_again_with_its_position`.
