# B187: A dry run said `pay` for a recorded RJCT

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** For a second delivery, at another path, of a transaction that got RJCT, `--dry-run` printed `pay`. The real run correctly gave RJCT, and paid nothing.
- **Cause:** The query `reference_statuses` does not return recorded rejections, and a dry run sends no request.
- **Fix:** The plan of a message uses a new query, `transaction_statuses`, which adds each reference's latest record. Both parts come from one state, and f + 1 replicas must agree. The record is applied after the age check, because a UETR that was paid before the window can have a later conflict.
- **Cost:** A new query and answer in the protocol, so a message needs replicas of this release. Each transaction takes two lookups.
- **Test:** `test_a_dry_run_of_another_delivery_reports_a_recorded_rejection`, and `reference_store::a_lookup_finds_the_latest_record_of_a_rejection_in_memory_and_on_disk`.
