# B2702: A recall to a second bank got `ACTC`

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** A camt.056 without a known original was repeated with another `Assgnmt/Assgne`. It got `ACTC`, and that bank got nothing.
- **Cause:** The claim's content omitted the header, so the conflict of the routes counted as a copy.
- **Fix:** The claim covers `Assgne` as it is written, so a change of the directory does not affect a repeat.
- **Cost:** A repeat that names its receiver in another way is `PDNG AM05`.
- **Test:** `test_a_recall_to_another_receiver_is_no_repeat`, which fails without the fix.
