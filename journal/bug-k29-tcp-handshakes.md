# K29: connections without a key isolated a replica

- **Found by** the project's own review.
- **Symptom.** Under `tcp`, 10,000 empty connections a second kept a restarted replica from its peers.
- **Cause.** A handshake was cancelled once 1,024 newer ones had begun, finished ones included.
- **Fix.** Only pending handshakes count. Beyond the limit, the source with the most of them loses its oldest.
- **Still open.** A member that floods valid messages is held to its quotas, and not suspended. No attempt was made at that.
- **Cost.** None.
- **Tests.** `one_source_cancels_only_its_own_handshakes`, `closed_connections_cancel_no_pending_handshake`.
