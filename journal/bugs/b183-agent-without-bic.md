# B183: An agent without a BIC was not checked

- **Found by** a model that tested the fix of B141 and had not written it.
- **Symptom:** A pacs.008 settled although its `InstdAgt` named a foreign bank by an LEI or a clearing system's member id.
- **Cause:** An agent without a `BICFI` counted as absent. In a pacs.004, the group header's agent then replaced it.
- **Fix:** In a pacs.008 it must equal its side's agent in every element. A pacs.004 with one is refused.
- **Cost:** One bank that a message identifies in two ways, one without a BIC, is refused.
- **Test:** In `test_iso_20022.py`, two invalid edits and the two tests that end in `without_a_bic`.
