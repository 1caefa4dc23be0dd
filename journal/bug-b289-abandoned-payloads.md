# B289: abandoned payloads were not fetched when a peer regained them

**Found by** a model that tested the operator's procedures and had not written them.

**Symptom.** With n = 4 and `coded`, member 0 rebuilt an empty disk while the archive of its only source lacked the `.payloads` files.
15 s after their restore, all were `healthy` at margin 1, but member 0 lacked its share of 109 to 151 batches (5 of 5 runs).
Replacing the source's disks then lost all 200 remittances in 2 of the 5.

**Cause.** `finish_fetch` drops a released height whose payloads all peers deny. Only the hourly scrub or a restart queued it again.

**Open.** `abandoned_payload_is_requested_again` is an expected failure.
