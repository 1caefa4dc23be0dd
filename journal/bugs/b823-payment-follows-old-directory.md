# B823: A payment settled at a BIC's former bank

**Found by.** A model that tested the gateway as a bank's hub and had not written it.

**Symptom.** 10 s after a quorum had moved a BIC, a quiet gateway paid the former bank.

**Cause.** It used settings of up to 15 s, and only then started their refresh.

**Fix.** A call waits for the refresh if the settings are over 3 s old. If the cluster does not answer within 2 s, those of up to 15 s still serve, so a short stall causes no 503. A timer would also make idle gateways fetch the whole directory from f + 1 replicas all day, and would not cover a paused process.

**Cost.** The first call after 3 s of quiet takes one more poll, and each call in a stall up to 2 s longer.

**Test.** `test_a_quiet_gateway_follows_the_directory_in_events_and_payments`.
