# B4202: A malformed copy of a settled return got `RJCT`

- **Found by** a model that compared the [list of final statuses](../final-negative-statuses.md) with the code, and had not written that code.
- **Symptom:** A pacs.004 without `RtrId` settled by UETR and position. Its copy by UETR alone, with a malformed date, got `RJCT DT01`.
- **Cause:** Only a rejection that needs a record read the claim, which names the reference of all copies.
- **Fix:** Every invalid return without `RtrId` reads it first.
- **Cost:** Such a return without a position searches for its credit. It is `PDNG` if a search fails. The first version caused [B4900 and B4907](b4900-regressions-of-stated-values.md).
- **Test:** `test_a_malformed_copy_of_a_return_under_another_name_is_not_rejected`, which fails without the fix.
