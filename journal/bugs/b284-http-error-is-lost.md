# B284: a caller got a broken pipe instead of an HTTP error

**Found by** a model that tested single promises on real processes and had not written the code. A batch of 10.7 MB from `urllib` never saw its 413 (P117).

**Cause.** The connection closed with unread input, which resets it.

**Fix.** After the last response, input is discarded until the caller closes, or for 10 s.

**Test.** `test_an_error_reaches_a_caller_that_first_sends_its_whole_body` fails without the fix. The script that showed the bug passes.

**Cost.** A closing connection can keep its slot for 10 s, as an idle one does.
