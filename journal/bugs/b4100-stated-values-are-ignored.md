# B4100 to B4103: an answer or an enquiry ignored a stated value

**Found by** a model that tested the clients and had not written them, as leads. We reproduced each on real processes.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| B4100 | A hub's pacs.002 about a return accepted a reservation whose `TxId` equalled the `RtrId`. | Only an enquiry read `OrgnlMsgNmId`, and it took that of the first group. | Both take that of the transaction, of its group, or else of all groups. An answer about a return or a recall gets `PDNG CH17`, and so does one by `TxId` that may belong to such a group. |
| B4101 | `TxSts` `ACCP` under `GrpSts` `RJCT` settled. | The group counted only without `TxSts`. | It gets `PDNG CH17`. A decline under an accepting group still declines, since it moves nothing. |
| B4102 | An enquiry got `ACSC` with an unknown agent, and it or an answer did with an amount in another currency or with a fraction of a cent. | A value that could not be resolved counted as absent. | Such an amount gets `PDNG`, by the check that returns have. An enquiry's unknown agent must be in the payment's message, like an id. |
| B4103 | An enquiry or an answer by `TxId` matched although each of its two groups named another message. | Only a single group was inherited. | The payment's `MsgId` must be one of the groups'. |

- **Cost:** An enquiry with an unknown agent reads the remittance. A hub whose pacs.002 has such values must correct them, or its reservations time out.
- **Unchanged:** A pacs.002 may name an unknown `CdtrAgt`. The payee is the gateway's bank in any case, and a hub may know itself by a BIC that the directory lacks.
- **Test:** `test_a_contradictory_answer_accepts_nothing` and `test_an_enquiry_matches_its_agents_its_amount_and_one_of_its_groups`. Each case fails without its fix.
