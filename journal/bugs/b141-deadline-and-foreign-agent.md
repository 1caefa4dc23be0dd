# B141: A pacs.008 settled after its TillTm, or past a foreign agent

- **Found by** a model that tested the connectors and had not written them, as a lead.
- **Symptom:** A transaction whose `TillTm` had passed settled. So did one whose `InstdAgt` was a bank outside the ledger, which would pay the creditor's bank as well.
- **Cause:** `TillTm` was missing from the refused elements, and an agent that the map lacked was not checked.
- **Fix:** `TillTm` is refused like `RjctTm`, in a pacs.004 too. An `InstgAgt` or `InstdAgt` must map to its side's bank, or be that side's agent.
- **Cost:** A future `TillTm` is refused too, because a run can outlast it. A head office that instructs for a branch needs a row in the map.
- **Test:** Two cases of `test_an_invalid_message_is_refused_before_any_payment`.
