# B231: a message that was dated ahead got an RJCT that a later delivery paid

**Found by** a model that tested the clients and had not written them.

**Symptom.** Its only transaction was a conflict. The record expired before the message could be sent.

**Cause.** The check of `CreDtTm` applied only if a row was to be paid.

**Fix.** It applies to every run, so each record that a run makes outlasts its message.

**Test.** `no_delivery_contradicts_another_of_its_message`.

**Cost.** An early message gets no status report, even if all its transactions have settled.
