# B1043: `find-payment` confirmed a reference that was never paid

**Found by.** A model that tested these fixes and had not written them.

**Symptom.** It exited with 0 for a rejected transfer, since the settlement agent had funded an account of that bank under an equal reference.

**Cause.** The fix of [B836](b836-find-payment-denies-settlements.md) counted funding orders as the bank's settlements, although their references are another name space.

**Fix.** Orders are listed in `funding_orders`. Without a settled payment, the status is `funding_order`, with exit code 5.

**Cost.** A bank's unpaid reference gets no exit code 3 while an order has an equal one, and `--receipt` writes no order's receipt.

**Test.** `a_funding_order_is_found_before_and_after_a_snapshot_but_is_no_payment`.
