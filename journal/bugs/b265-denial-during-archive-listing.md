# B265: a member that was listing its archive denied the archived payloads

**Found by** a model that tested the operator's tools and had not written them.

**Symptom.** A member repaired its payloads from a peer's archive over 200 ms links, while that peer restarted and took seconds to list its files. The member
gave the payloads up and turned `healthy`. Replacing the peer's disks at a margin of 1 then lost 32 to 74 remittances, in 3 of 4 runs.

**Cause.** An archive counted as available before its heights were known, so a read found nothing and did not fail. The peer did state that it lacked history,
but the fetcher looked at that only when its round ended.

**Fix.** An archive is unavailable until its listing has ended and has checked the doubtful buckets, and an unavailable archive denies nothing. Neither does
a bucket whose update has failed. A fetch remembers each peer that lacked history, or whose state was unknown, at any time during the round.

**Test.** `an_archive_is_unavailable_until_its_heights_are_known` fails without the change to storage. The change to the fetcher has no test of its own.
The tester's script read 800 of 800 remittances in one run.

**Cost.** A payload that nobody has is given up at least one round later if a peer restarts or is unheard. That was not measured.
