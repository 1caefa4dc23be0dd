# B258: a key with an account range got a false stop for leading zeros

**Found by** a model that tested the clients, as a lead from the code. The model that fixed it reproduced it on real processes.

**Symptom.** Another account of the bank had paid `000555`. The key's own row `555` stopped the run.

**Cause.** A receipt that the key may not read counted as pruned, and so as possibly the row's payment.

**Fix.** The check passes a settlement whose receipt f + 1 replicas refuse as `not_authorized`. It cannot have debited the row's account, which the key may read. Any other failure still stops the run.

**Test.** `leading_zeros_of_an_unreadable_account_stop_a_run_only_if_pruned`.

**Cost.** One more query for each such settlement.
