# B1044: A moved BIC turned undelivered messages into substitutes

**Found by.** A model that tested these fixes and had not written them.

**Symptom.** A payment settled, its `CdtrAgt` then moved to another bank, and the payee's hub got a substitute without the creditor's IBAN.

**Cause.** The fix of B861 compared the receiving side's agents with the present directory. The gateway has no earlier one.

**Fix.** That comparison is gone, as in 0.5.0. The ledger verifies the credited account, and a receiving agent cannot make a message pass for another sender's. Those elements must still be unique.

**Cost.** A message may name another member on the receiving side. The sender's agents are still compared with the present directory, so a moved BIC of the sender turns its undelivered messages into substitutes, as in 0.5.0.

**Why that remains.** The substitute has the sender's verified account, and the whole document as its text. Passing the document on needs proof that the BIC was the sender's when it paid, and no fix was found that has it:

| Option | Why not |
|---|---|
| Ask the replicas | The state has only the present directory, and no index finds the proposals that changed it. Either needs a new disk format. |
| Remember earlier directories in the gateway | It would help only a gateway that has run since before the move, and only for payments that certainly preceded its last read of the old directory. Not tried. |
| Accept a BIC that is now another bank's | That is B861: any bank could send under it. |

**Test.** Case 6 of `test_a_valid_message_is_passed_on`. The test of mutations now compares the location of the receiving side's agents instead of their values. `test_a_message_outlasts_a_move_of_its_senders_bic` is expected to fail.
