# B910: `tcp` had no limit on messages, and reconnected late

**Found by** a model that tested the links and had not written them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A faulty peer made a replica decode millions of messages a second, instead of 8,000. | Only the datagram link had the limiter. | The acceptor pauses its reads by one limiter for each peer, which new connections do not reset. | `peer_is_limited_to_8_000_messages_a_second_on_all_connections` |
| Peers reached a rebooted host up to 0.9 s after it had reached them. | The dialer waited for TCP to repeat its SYN. | The peer's own connection ends that wait. It also ends connections that have been silent for 0.75 s, as after a shorter outage. | `contact_ends_the_wait_for_an_answer_to_a_syn`, `contact_ends_connections_that_have_missed_a_keepalive` |

**Cost.** Above the limit, a peer's pings wait too, so its round trip looks longer.
