# B1314: Connections without a key had commands refused

**Found by.** A model that tested the core, by reading. Another reproduced it.

**Symptom.** 400 connections repeated a request of an unknown key with 24 approvals, 8,000 times a second. In two runs, 22% and 47% of the freezes on new connections, as every command opens one, got `busy`. After the fix, none did in two runs.

**Cause.** After [B1555](b1555-one-bank-fills-the-verifier.md), all connections without a bank still shared one queue.

**Fix.** A connection's first four messages have a share of their own. A flood that wants it needs a TLS handshake for every four messages.

**Cost.** One counter for each connection. A flood of new connections can still take that share.

**Test.** `flood_without_a_key_neither_fills_the_verifier_nor_delays_a_new_connection`.
