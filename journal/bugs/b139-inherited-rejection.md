# B139: a paid transaction inherited a rejection after a new list

**Found by** a model that tested the fix of B131 and had not written it.

**Symptom.** A transaction settled, another with its UETR was rejected, and a third message followed with `--new-list`. When the first was
sent again after the reference window, it got `RJCT`. A CSV's paid row that returned after `--new-list` and the window was paid twice.

**Cause.** The writer of the results chose which records to keep. B127 and B131 each added a kind to that choice, and `--new-list` still
dropped payments. Rejections were also applied before the ledger was asked, by reference alone.

**Fix.** The writer chooses nothing: it copies every record that no row's result continues. `--new-list` only marks the unmatched ones as
retained, in `wulan_state`. A retained payment stops no run, and is verified like any other if its row returns. Rejections are applied after
that verification. A transaction inherits the rejection of other content only if nothing under its reference may have been paid; otherwise
the run stops. The payments of a 0.1.0 journal that `--new-list` moves away are not copied, since they have no reference.

**Cost.** The results grow by every list that is paid at one path. A returning row whose receipt is pruned stops the run.

**Test.** `deliveries::no_sequence_of_deliveries_changes_a_final_status`, which failed at seed 0 before. Its seed 1115 found that a first
version of this fix turned a conflict back into `unknown` while receipts were unavailable. Also
`reference_window::a_payment_outlasts_a_new_list` and `test_a_paid_message_does_not_inherit_a_conflict_after_a_new_list`.
