# B127: RJCT was forgotten when its transaction left the file

**Found by.** A model that tested the clients' fixes and had not written them.

**Symptom.** A message, its correction and the first message again were delivered to one path. The last paid the transaction that had got
RJCT.

**Cause.** The results kept a rejection only for a row of the current message.

**Fix.** They keep the others at their end, where these stop no run. `--new-list` discarded them until B131.

**Cost.** The results grow by a row for each rejection at that path.

**Test.** `test_a_rejection_outlasts_other_messages_at_its_path`.
