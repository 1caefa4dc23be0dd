# B229: a reformatted transaction was paid twice at a path that listed its UETR as settled

**Found by** a model that tested the clients and had not written them.

**Symptom.** After the reference window, a later message repeated a UETR with its remittance wrapped. With the routine `--new-list` it was paid again.

**Cause.** A record with the row's reference and other content was only unmatched, and `--new-list` overrides that.

**Fix.** The run fetches the receipt of such a record, and the row is `ACSC` if it has the same payment. Otherwise `check_other_payments` stops the run, unless the table still shows that the record is unpaid. No option overrides it.

**Test.** `no_delivery_contradicts_another_of_its_message`.

**Cost.** After the window, a paid UETR cannot be used for another payment at the same path.
