# B570 to B572: new banks and observers with other features

Found by a model that tested them and had not written them.

| | Symptom | Fix |
|---|---|---|
| B570 | A CSV with a row to a new bank was refused until `wulan members` had run. | The command fetches the banks before it refuses that row. |
| B571 | A replica that had missed `add-bank` admitted a remittance that was not encrypted to the new bank. | The payment states that it omits its payee, and execution refuses it. See below. |
| B572 | The audit of an observer reported the shares that it never stores as lost. | It counts shares only for a member. |

B571's first fix refreshed the client's key directory before it paid a bank without keys. That left a payment that is sent before `add-bank` executes, and executes after it.
Execution sees no envelope, so it needs another sign of such a payment:

| Option | Verdict |
|---|---|
| Reject what was created before the bank | It depends on the terminal's clock, so it needs a margin of 10 s, in which correct payments fail. A payment that is encrypted again keeps its id, and would fail too. |
| Never encrypt without the payee | A file's row to an unknown bank would get no final rejection. |
| A signed flag in the terms, `is_payee_omitted` | Chosen. Admission checks it against the envelope. Once the bank has keys, execution refuses the payment, which leaves its id unused, so the client encrypts it again. |

It needs no state, also covers a bank that publishes its first keys and is reinstated, and replaces the refresh. A transfer without a reference has no terms,
so the client does not sign its remittance to a bank without keys. Tests: `a_payment_that_omits_a_new_bank_settles_only_when_it_is_encrypted_again` and
`a_new_bank_reads_a_remittance_that_was_signed_before_it_joined`.

B582 was similar: no replica could prove a range of a feed that ended before its bank was added. Such a page now extends to the block that adds the bank.
