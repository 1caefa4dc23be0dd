# B866: a replaced admin key evicted terminals

**Found by** a model that tested the client port on real processes and had not written the code.

**Symptom.** With 70 `key_changes` queries, the old key disconnected every idle terminal of a port of 64 connections.

**Cause.** That key may ask for the key changes, to confirm its replacement. The port took any answer as proof of an enrolled key.

**Fix.** That answer counts only if the core has assigned the connection to a bank, which it does for enrolled keys.

**Cost.** A full port may evict the connection of `admin confirm` with the old key.

**Test.** `answer_to_a_replaced_admin_key_does_not_authenticate_its_connection`.
