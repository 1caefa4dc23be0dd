# B78: Concurrent callers exceeded the token's session limit

**Found by.** A model that tested token keys and had not written that code.

**Symptom.** With 32 threads and 16 sessions, 124 to 272 of 320 transfers failed, and a second key could not open.

**Cause.** Each concurrent caller opened a session, and the key kept them all.

**Fix.** At `CKR_SESSION_COUNT` a caller closes an idle session of any key, or waits for one. It fails after 10 s without a release. An idle
key keeps four sessions.

**Cost.** More than four concurrent callers sometimes open a session again.

**Test.** `test_callers_of_two_keys_wait_at_the_session_limit`.
