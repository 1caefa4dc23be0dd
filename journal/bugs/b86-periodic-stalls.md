# B86: a leader that stalled every few seconds stayed

**Found by** a model that tested consensus and had not written it, by reading. Another model confirmed it with the test below, not on real processes.

**Symptom.** A leader that proposed nothing for 400 ms in every 2 s drew neither a complaint nor a report.

**Cause.** One proposal fills at most half of the monitor's bucket, which is 150 ms, and 1.6 s of timely proposals drain 160 ms.

**Fix.** A second bucket, four times as large and as slow, adds up the proposals beyond the limit. It only makes reports name the leader,
which ends its term and excludes nobody. Complaints were no option: `short_stalls_cause_a_complaint_only_if_they_recur` rightly forbids them for a host that pauses a few times.

**Cost.** A correct leader whose host stalls for over a fortieth of the time is replaced too. Rarer stalls still go unnoticed.

**Test.** `leader_that_keeps_stalling_is_reported`.
