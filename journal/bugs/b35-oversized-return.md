# B35: An oversized return leaves its message partly paid

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** A remittance of 130,697 bytes stayed `PDNG` in every run, after the other return was paid.
- **Cause:** The limit was that of a transfer, without the credit's proof.
- **Fix:** Each return is encoded as a request while the message is read.
- **Cost:** One more encoding for each return.
- **Test:** `test_iso_20022.py`, `test_a_return_must_match_its_credit`.
