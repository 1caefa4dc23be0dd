# B2708: Two returns got `ACSC` for one movement

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** A pacs.004 without `RtrId` had two equal returns of one credit, each with its own `OrgnlTxId` beside the UETR.
- **Cause:** Equal returns were told apart only if they stated different kinds of names.
- **Fix:** That of [B1532](b1532-renamed-repeat-stays-pending.md): they are told apart whenever they select one credit.
- **Cost:** The second stays `PDNG`, and needs an `RtrId`.
- **Test:** `test_two_equal_returns_of_one_credit_share_no_movement`, which fails without the fix.
