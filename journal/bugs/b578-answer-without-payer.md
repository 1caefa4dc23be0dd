# B578: An acceptance settled another bank's payment

**Found by.** A model that tested the gateway as a hub, with two payers that used one `TxId`.

**Symptom.** A pacs.002 with only the reference got `ACSC`, but the other bank's cent settled, and the accepted payment timed out.

**Cause.** Without a payer, the gateway selected the latest reservation of any bank. A reference is unique only in the payer's bank.

**Fix.** An answer needs the position or the payer, and the query for a credit always names a bank. A check for ambiguity would race with the second reservation.
A message that names another bank as its payer reaches the hub only as text.

**Test.** `test_an_answer_reaches_only_the_payment_of_its_payer`.
