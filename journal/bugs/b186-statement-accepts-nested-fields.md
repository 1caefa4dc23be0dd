# B186: verify-statement accepted nested unknown fields

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** A JSON statement with an `amount` added to a row's `position` gave exit code 0.
- **Cause:** The streaming reader lacked the check of `parse_proof_json`.
- **Fix:** It reads the certificate, the currency and each row as a `ProofPart`, which shares that check.
- **Cost:** No format changes. The effect on speed was not measured.
- **Test:** The case `extended.json` in `crates/cli/tests/commands/business_day.rs`. Without the fix it fails with exit code 0.
