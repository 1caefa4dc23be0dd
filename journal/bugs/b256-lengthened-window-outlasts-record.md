# B256: after the window was lengthened, a message was paid after its RJCT

**Found by** a model that tested the clients, as a lead from the code. The model that fixed it reproduced it.

**Symptom.** The window was lengthened, and a transaction was rejected. A later message repeated it and got `RJCT` from the record. Once that had expired, its delivery to another path paid it.

**Cause.** A run compared the record's expiry with the assured window. After a lengthening that grows with time, so the message stayed young enough to be sent for longer than the run had assumed.

**Fix.** The answer gives each record the bank's current window, and the run renews a record that does not outlast the message under that one.

The order that was first suspected, with the message between a shortening and a lengthening, pays nothing: the assured window grows no faster than the age of a message from before the change.

**Test.** `no_change_of_the_window_lets_a_message_outlast_its_rejection` has both orders.

**Cost.** Eight more bytes for each record in an answer. While the assured window is much shorter than the current one, a rerun may send a request that renews nothing.
