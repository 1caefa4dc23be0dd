# B1529: The manual let a hub state its own UETR

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** A return with the right position and `TxId` got `RJCT NOOR`, because its hub had added a UETR of its own. The manual allowed a hub's own id where the payment had none.
- **Cause:** That sentence came with the fix of B1037, and said more than the code of any release does.
- **Fix:** The manual excludes the UETR. It names one payment everywhere, so accepting another would debit the credit at a wrong position, as in B1073.
- **Test:** None, since no code has changed.
