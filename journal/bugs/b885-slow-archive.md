# B885: one slow archive stalled another's restore and repairs

**Found by** a model that tested recovery from faulty sources and had not written it.

**Symptom.** A peer that slowly served 1,000 invalid segments, or one footer of 256 MiB, held the repair thread for a time that its rates put at hours.

**Cause.** Only failed reads counted against a peer, and only after they had returned.

**Fix.** Every read is charged to a budget of 10 s, which verified data refills, and a long read ends at that deadline. If anything is still lacking, a second round allows 60 s, because the only source may be slow.
A new loss no longer waits for the backoff of an old one.

**Cost.** Each slow peer still costs a pass up to 70 s, and one exchange beyond each deadline.

**Test.** `peer_without_verified_data_is_dropped_after_its_timeout`.
