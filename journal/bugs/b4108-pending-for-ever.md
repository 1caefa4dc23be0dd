# B4108 and B4109: statuses that stayed pending

**Found by** a model that tested the clients and had not written them, as leads. We reproduced both on real processes.

| Id | Symptom | Cause | Fix and cost | Test |
|---|---|---|---|---|
| B4108 | A payment to a closed bank stayed `PDNG AG01` for ever. | The ledger gives `bank_suspended`, which it never records. | If f + 1 replicas state that the payee's bank is closed, the gateway records a rejection, as for an unknown agent. That takes 5 s. The reason is `RC01`, which a gateway of 0.5.0 also reports for that record. | `test_a_payment_to_a_closed_bank_is_rejected_but_not_one_to_a_suspended_bank` |
| B4109 (regression of B2707) | A pacs.002 was refused if the payee's BIC had moved during the reservation, which then timed out. | Its agents were compared only with today's directory. | As in an enquiry, the reservation's message may confirm them. The payment must still be a credit to the gateway's bank. Such an answer costs a search. | `test_an_answer_and_an_enquiry_may_repeat_an_agent_that_has_moved` |

Both tests fail without their fixes. A file's payment to a closed bank keeps the documented `unknown` with `bank_suspended`.
