# B283: a reload accepted a damaged certificate chain

**Found by** a model that tested single promises on real processes and had not written the code. After SIGHUP the log reported a reload, and handshakes failed (P115).

**Cause.** Only the leaf certificate was parsed.

**Fix.** Every certificate of the chain is parsed. Their signatures are not checked. Another tester showed that a certificate with a damaged BEGIN line was skipped, so the END lines are counted too.

**Test.** `test_the_api_serves_tls` fails without the fix. The script that showed the bug passes.

**Cost.** A malformed chain also fails a start.
