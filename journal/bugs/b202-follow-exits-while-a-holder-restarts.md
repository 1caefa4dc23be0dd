# B202: `feed --follow` exits while a holder of a block restarts

**Found by** a model that tested the clients and had not written them, as a lead. The model that fixed it reproduced it.

**Symptom.** Of four replicas, the bank's own and one other had pruned a block, and one of the two archives was restarting. `feed --follow` exited with `too_old`.

**Cause.** A refused connection counted as a final result, like `too_old`.

**Fix.** If the answers and the replicas without a final reply number f + 1, `read_page` fails with `not_ready`, which `--follow` retries. f faulty members cannot
cause that alone.

**Cost.** While such replicas are down, `--follow` waits with a warning even if they turn out to lack the block too.

**Test.** `a_block_is_not_too_old_while_enough_holders_may_return`.
