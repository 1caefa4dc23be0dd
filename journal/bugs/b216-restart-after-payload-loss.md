# B216: a restart forgot that shares were lost

**Found by** a model that tested the operator's tools and had not written them, by reading.

**Symptom.** A member that restarted within about two seconds of finding lost payloads, as after the restore of an old archive, could be healthy without its shares until custody's scrub reached them.

**Cause.** The loss lowered the complete heights, but a start checks retained shares only above the own ack, and the lowered ack had not been ordered yet.

**Fix.** The manifest records the span of the loss before the marker or the recorded length accepts it. Each start reports that span to custody, until the complete height has passed it.

**Cost.** A restart during such a check repeats all of it.

**Test.** `each_start_reports_lost_payloads_until_their_heights_are_complete`.
