# B159: a partly idle cluster back-dates, refuses or drops requests

**Found by** a model that tested the core and had not written it.

**Symptom.** With one member cut off from two of the other three, receipts were dated up to 9.9 s early, or got `too_early` on a correct clock.
With one member down, a request just after the idle heartbeat got no reply.

**Cause.** Readings count only in sets of f + 1. Active replicas send none, and a heartbeat voids its lane's reading, so the few idle lanes that held the
median back could not be advanced. Their owners did not notice ([B158](b158-readings-after-heartbeats.md)). A replica that did notice dropped the
refusal, and relied on the terminal to send again.

**Fix.** An idle replica seals a heartbeat after any block that is over 1 s behind, and an active one carries the readings that it has.
While a peer is idle and ledger time is over 1 s behind, the gateway keeps a copy of each request, up to 256, and orders it again if it has not executed after 2 s.
Under rules version 4, the rule of [B115](b115-idle-backdating.md) keeps the first attempt from executing with the old time.

**Cost.** Such a request waits for its terminal's retry, or 2 s. While some replicas are active, the idle ones seal a heartbeat each second.
Under version 3, a request that meets too few readings can still be back-dated by up to 10 s.

**Tests.** `requests_get_the_current_time_while_only_some_replicas_are_idle` (3.2 s behind before the fix), and
`request_is_ordered_again_if_an_idle_peer_may_have_held_ledger_time_back`.
