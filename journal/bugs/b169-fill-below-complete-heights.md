# B169: a crash after a history fill leaves the complete heights too high

**Found by** a model that tested the operator's tools and had not written them, by reading.

**Symptom.** A filled block could be durable while the manifest said that its payloads were complete. After a crash, only the scrub would fetch them.
The storage test shows that state; it was not reproduced on a cluster.

**Cause.** `complete_heights` pass over blocks that no peer has, and over those that are damaged later. They fell only at the next survey, up to a second after the fill.

**Fix.** `fill_history` lowers them durably before it stores a block with a partial batch, and reports the heights as incomplete. Until custody has taken
that report, a survey that started earlier cannot raise them. Stopping them at every gap was rejected: with a permanent gap, each start would scan all later history.

**Cost.** Up to three saves of the manifest and one more scan for each such bucket.

**Tests.** `a_fill_below_the_complete_heights_lowers_them_durably_until_custody_has_taken_it`.
