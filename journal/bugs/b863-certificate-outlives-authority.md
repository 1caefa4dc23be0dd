# B863: An expired or removed certificate went on paying

**Found by.** A model that tested the gateway's public interfaces and had not written them. Another found the open connections.

**Symptom.** After its expiry, a certificate paid on 10 of 10 new connections. Open connections paid and got remittances 70 s after their authority's removal.

**Cause.** A resumed TLS session verifies no chain, and issues new tickets. Nothing verified a chain after the handshake.

**Fix.** A listener with client certificates stores no session. Each connection verifies its chain again after a reload, every 10 s, and twice a second in the last 10 s of its validity, and closes if that fails.

**Cost.** A full handshake for each connection, and two verifications of its chain every 10 s. A call in flight loses its answer, and is repeated.

**Test.** `python/tests/test_gateway_certificates.py`.
