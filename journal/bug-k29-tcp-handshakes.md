# K29: connections without a key isolated a replica

- **Found by** the project's own review.
- **Symptom.** Under `tcp`, 10,000 empty connections a second kept a restarted replica from its peers.
- **Cause.** A handshake was cancelled once 1,024 newer ones had begun, finished ones included.
- **Fix.** Only pending handshakes count. Beyond the limit, the source with the most of them loses its oldest.
- **Still open.** A member that floods valid messages is held to its quotas, and not suspended. No attempt was made at that.
- **Cost.** None.
- **Tests.** `one_source_cancels_only_its_own_handshakes`, `closed_connections_cancel_no_pending_handshake`.
  The mempool's `flood_of_valid_forwards_leaves_a_large_bank_its_capacity` is expected to fail. Seven members execute 2,000 requests a second, and
  one bank offers 1,200 of a load of 1,500. While one member forwards 6,000 a second, that bank gets 3,008 refusals in 4 s, and none without the flood.
  That test has no links, so it shows the lost capacity, not the missing suspension.
