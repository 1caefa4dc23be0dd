# B289: abandoned payloads were not fetched when a peer regained them

**Found by** a model that tested the operator's procedures and had not written them.

**Symptom.** With n = 4 and `coded`, member 0 rebuilt an empty disk while the archive of its only source lacked the `.payloads` files.
15 s after their restore, all were `healthy` at margin 1, but member 0 lacked its share of 109 to 151 batches (5 of 5 runs).
Replacing the source's disks then lost all 200 remittances in 2 of the 5.

**Cause.** `finish_fetch` drops a released height whose payloads all peers deny. Only the hourly scrub or a restart queued it again.

**Fix.** The member keeps those heights, and every 2 s fetches one of them whose block a peer claims. This probe has its own queue, so it
affects neither health nor pruning. Once it stores a verified payload, all abandoned heights are owed again. That happens at most once an hour,
like the scrub; after later deliveries they are fetched without being owed. Requeueing at a peer's return was rejected: a liar can repeat that at will.

**Cost.** One block read and one fetch every 2 s while payloads are lost for good. A liar with the only copy can cause one more repair an hour.

**Open.** The margin is too high until a probe succeeds, which takes longer if few of the heights are restored, and during a second such repair within an hour.

**Test.** `abandoned_payload_is_requested_again` failed before the fix. `only_the_first_valid_delivery_of_an_hour_makes_abandoned_payloads_owed` covers the limit.
The original case passed in 3 of 3 runs on real processes, in 2 of which the member had abandoned payloads.

**In 0.5.0** [one agreed retention](../agreed-retention.md) has replaced this mechanism.
