# B1501: Five recalls got `ACTC`, and one was delivered

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** The transactions of a camt.056 named their payments by `OrgnlTxId`, and shared the hub's own `OrgnlClrSysRef` `CYCLE:20270110`.
- **Cause:** The frozen derivation drops `OrgnlTxId` beside any text with a colon, so all five had one reference. Release 0.5.0 rejected such a message.
- **Fix:** A recall's reference keeps `OrgnlTxId` unless that text is a position. No release has sent a recall under the other reference.
- **Cost:** None.
- **Test:** `test_recalls_that_share_a_clearing_reference_of_the_hub_are_all_delivered`.
