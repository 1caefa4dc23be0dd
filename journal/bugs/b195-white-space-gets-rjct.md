# B195: White space in a remittance gave RJCT for a paid UETR

- **Found by** a model that read the code as a tester, and reproduced by the model that fixed it.
- **Symptom:** A second delivery whose `Ustrd` was indented or wrapped differently got RJCT with `reference_conflict`, and the advice to pay under a new UETR. The first delivery had paid it.
- **Cause:** Only the white space around the whole remittance was ignored. For a return none was, because its link holds the remittance's digest.
- **Fix:** A message's remittances are compared without white space and in one Unicode form. A conflict of a return without a receipt stops the run, as that of a transfer does.
- **Cost:** `invoice 12` and `invoice1 2` are one transaction if the UETR, the accounts and the amount are equal.
- **Test:** `test_white_space_in_a_remittance_does_not_reject_a_settled_transaction`.
