# Ending an epoch with a closing cut

## Problem

Our first design ends an epoch a fixed α blocks after its decision block, and starts the next instance meanwhile. α has
to equal the commit latency in blocks: 15 blocks at a 200 ms round trip with 20 ms intervals, 2 at 5 ms. It is chosen an
epoch ahead, and the round trip swings by a factor of 40.

## Options, compared on paper

| Option | α too small | α too large |
|---|---|---|
| Fixed α | The old leader runs out of slots before anyone has executed the decision: a gap of up to one commit latency | Two leaders propose for the excess, doubling votes and syncs |
| Fixed α, new leader waits for a timer | The same gap | No waste, but the timer needs an estimate of the old leader's progress |
| Old leader fills the remaining slots at once | The same gap | A burst of α empty blocks, each with 31 signatures, at every boundary |
| The old leader marks its last cut (chosen) | Avoided by making α generous | Costs nothing |

## Choice

A cut carries `closes_epoch`. It counts only when ordered after the decision block, so the boundary is still a function of
the committed prefix, and a faulty leader that sets it early gains nothing. A leader that never sets it is stopped by α.
Both leaders learn the decision at about the same time: the old one proposes the closing cut, and the new one its first.

## Related choices

- **Incarnations are the high bits of a lane position.** A rejoin or a closure moves the executed position to the next
  multiple of 2^40. Old batches then no longer advance, so lanes, cuts and storage need no further rule.
- **The replica gates sends on syncs, not the driver.** Our first design had each action name its write. That rule
  would have existed twice, in the node and in the simulator, and the simulator could not have tested the node's copy.
- **A Merkle leaf is the whole entry,** not only the request digest and result. It costs one more SHA-256 block for each
  request, and lets a receipt prove the accounts and the amount without the 1 KB request.
- **Catch-up fetches outlines, then batches.** One message for each block was the first plan, but the block after a stall
  holds every lane's whole window and exceeds any message limit.
