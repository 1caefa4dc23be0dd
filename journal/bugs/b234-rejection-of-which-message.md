# B234: the results did not show which message had got an RJCT

**Found by** a model that tested the clients and had not written them.

**Symptom.** A rerun whose renewal failed turned its message's own `RJCT` into `PDNG`. The new property test found the converse: an old message that had been paid got the `RJCT` of another one at the same path.

**Cause.** The run inferred the message from the request's time, which a rejection from a record lacks, and had no upper bound for it.

**Fix.** `wulan_state` holds the time of the message that got `RJCT`, in a field that a rejection did not use. Another message's rejection needs a new record, and stops a message that is too old for the table to show its payments.

**Test.** `a_rejection_from_a_record_stands_if_its_renewal_fails`, and `no_delivery_contradicts_another_of_its_message`.

**Cost.** Such a message needs `--allow-old-file`.
