# Why a receipt's time has no bound (K11, B115)

This is an argument, not a measurement. [K11](bugs/k11-backdated-receipts.md) and [B115](bugs/b115-idle-backdating.md) have the symptoms and the fixes that were built.

Call a block's *lag* the true time at which its first receipt exists, less its ledger time. The claim is that no rule bounds the lag by any constant D, given these promises:

1. Ledger time is an input of execution, since it decides expiry, deadlines and statement periods. So all correct replicas execute a block with the same time.
2. It is at most a constant E ahead of the true time. Otherwise requests expire early.
3. A receipt needs f + 1 signatures, and a correct replica's signature is readable only once the block has committed, also with [early receipts](early-receipts.md).
4. A block that a correct replica has committed eventually has a receipt.
5. Messages can be delayed for any finite time.

## K11

Take any run without faulty replicas. Let A be the first replica to commit a block, at time t. Delay every message that is undelivered at t, or sent later, until t + D + E + 1.
Up to t, A cannot tell the two runs apart, so it commits the same block, with a ledger time of at most t + E by 2. No party holds f + 1 signatures before the delay ends, by 3.
By 4 and 1 a receipt follows, with A's ledger time. Its lag exceeds D.

Clocks do not help. The others know that the block is stale, but not whether A has committed it, so they cannot date it again or drop it. Signers could add their own clocks to a
receipt, but that time differs between receipts of one payment and decides no statement, so it is not the ledger time.

## B115

A faulty member's delay is one of the delays of 5, so the same argument excludes a guarantee. It also applies to a stable network wherever the leader collects the votes, as in
`sbft` and `hotstuff2`. A faulty leader proposes a fresh cut, obtains the votes that commit it, and withholds the certificate. The voters cannot exclude that a correct replica
has got it, so a later view must commit the cut unchanged. The lag is then at least one view timeout, and one more for each faulty successor. No check of freshness applies, because the cut was fresh at every vote.

**What this does not show.** In an idle cluster a faulty lane needs no leadership, and achieves a lag of up to the idle heartbeat interval, 30 s. On a stable network that could be
reduced to the view timeouts above, if voters refused new cuts with a stale time. By their own clocks, that tolerates 10 wrong clocks of 31 instead of 15. By the median of their peers'
readings it may keep 15, but each protocol needs a new argument for liveness. Neither was built for 0.4.0, because neither restores the bound of a second.

What holds in every run: ledger time never decreases, a request executes no more than 2 s before its creation and never after its expiry, and business days follow heights, not times.

## Review

A model that had not written the argument checked it against the manual and the bugs' records.

**K11: the argument holds**, for f ≥ 1. Premise 3 is true of the speculative protocols too, since signatures wait for the commit. Dating a request in a later block is no remedy,
because the same delay can follow that block. The argument excludes a bound; it does not show that the lag of a particular stall is minimal.

**B115: it holds only for a guarantee.** No design bounds the lag in every run, nor to a second under a chain of faulty leaders that collect votes. But the reported case needs neither
leadership nor an unstable network, and nothing here shows that it cannot be fixed. A view timeout can be 0.4 s, so the check of freshness could reduce 30 s to about a second
while few leaders in a row are faulty. That part of B115 is open because of its cost and its risk to liveness, not because a fix is impossible. Release 0.5.0 [fixed it](bugs/b115-idle-backdating.md).

**The lag also applies to deadlines and expiry.** With four real replicas under `pbft`, two were paused for 8 s while a payment with a deadline in 2 s was submitted.
It settled after the pause in 3 runs of 3. Submitted after the pause, it was rejected in 3 of 3.
