# B6001: an announcement without a quorum of acks, in one simulation

**Open, and not traced.** It is the one failure among seeds 700000 to 702999 at ec4154c8: `wulan lab simulate --seeds 700128..700129`.

**Symptom.** At seven members, with the keys of members 0 and 6 stolen, the lagging replica 6 announced position 5 × 2^40 of lane 0, with a zero digest.
That is the start of an incarnation, and no batch. Only member 4 and the two faulty members could have acked it.

**What is known.** With that one check disabled, the run passes all others. Member 4 had acked a child of that position, so it had probably executed the start of the incarnation.
The check exempts executed positions, but knows only those of batches, whereas the check of votes also knows the positions that a repair skips. So this may be a false alarm.
Member 6 still counted as faulty, but it is not known which statements made it announce.
