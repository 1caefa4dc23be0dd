# B131: A new list forgot final rejections

**Found by.** A model that tested the fix for B127 and had not written it.

**Symptom.** A message, its correction and the first message again were delivered to one path, with `--new-list` when prompted. The last paid
the transaction that had got RJCT. A CSV's `reference_conflict` was paid after the window if its row had left the file and returned.

**Cause.** `--new-list` discarded all absent records, and a CSV's results kept no absent rejection.

**Fix.** The results keep each final rejection by reference and content. `--new-list` discards only unmatched payments. In a message that is
older than the window, a transaction no longer inherits the rejection of other content, because it may be the payment that caused that conflict.

**Cost.** The results grow by a row for each final rejection at that path. Rejections that an earlier build discarded are not recovered.

**Test.** `test_a_rejection_outlasts_a_new_list`, `test_an_old_paid_message_does_not_inherit_a_conflict` and
`reference_window::a_conflict_outlasts_other_lists_at_its_path`.
