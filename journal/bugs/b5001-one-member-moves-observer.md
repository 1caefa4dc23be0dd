# B5001: one member moved an observer past its chain check

- **Found by** a model that tested the fix of B2803 on real processes and had not written it.
- **Symptom.** After a continuation, an observer reached one member for a few seconds, and installed its snapshot. It then kept the abandoned blocks for good, and `find-payment` reported an abandoned payment.
- **Cause.** The exception that lets an observer with at most f links serve reads also let it download. Later links compared a header above the fork.
- **Fix.** An observer downloads only if f + 1 members, or all connected ones, have confirmed its chain.
- **Cost.** With at most f confirmations, one connected member that is behind or faulty pauses the download.
- **What remains.** If the only connected members are faulty, they can confirm the old chain and supply the new snapshot. That is part of [B2803](b2803-observer-keeps-abandoned-chain.md). Always requiring f + 1 would stop an observer that follows a single member.
- **Test.** `test_observer_of_an_abandoned_chain_stops_and_supplies_no_block` with `one member first` fails without the fix. The finder's script passes.
