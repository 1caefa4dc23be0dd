# B866: a replaced key kept reading the archives

**Found by** a model that tested upgrades and key changes, and had not written them.

**Symptom.** A restore that was connected during a replacement of its key read a payment that settled 5 s later.

**Cause.** The replica checked the key once, and ended the connection only after 300 s.

**Fix.** It compares the member's key with the current one every 250 ms. A restore that a routine change interrupts reads the new key in its next pass.

**Test.** `test_replaced_key_loses_its_open_connections_to_archives`.
