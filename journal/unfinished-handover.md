# A handover that is not in the product

Commit 7f8a41a5 adds, removes and replaces members by one handover, which also carries key changes. Its `journal/membership.md` has the design and what remains.

Its model check, the ported regressions and a run of real processes from 7 members to 4, 7 and 4 pass. It is not merged because each sweep still found a bug: a fork through a block that was
speculated before the handover, logged batches lost in recovery, a panic, and a candidate that never became ready. Those are fixed. One of 500 seeds at n = 7 and one test of state transfer still fail,
no adversary acts during a change, and nobody else has tried to break it.
