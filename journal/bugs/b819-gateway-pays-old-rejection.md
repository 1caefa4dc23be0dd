# B819: The gateway paid what 0.3.0 had answered with `RJCT`

- **Found by** a model that tested the upgrade, and had not written it. [The file's case](b819-old-unpaid-row.md) has its own entry.
- **Symptom:** After the upgrade and a funding, the same bytes settled at the gateway, although `transfer --file` stopped them.
- **Cause:** Only the continuation of old files read `unrecorded_until`.
- **Fix:** Both use `MessageTimes::may_have_unrecorded_verdict`. The gateway reads such a transaction's status first, and answers `PDNG` if it is unused.
- **Cost:** One query for each transaction whose date and `CreDtTm` may precede the upgrade.
- **Test:** `a_delivery_knows_which_transactions_release_0_3_0_may_have_answered`.
