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

## The detailed rules at bcc580e8

[The manual](../docs/architecture.md) has the outline. These are the constants and special cases, for 31 members.

Every epoch is a fresh protocol instance, also when the protocol stays the same. All rules depend only on the committed
log; no local timer ends an epoch.

- The **decision block** is the first that reaches slot `block_count − overlap`, passes `max_duration_us` of ledger time,
  finds an alarm about the running leader, or follows a quorum's request for an early decision.
  Executing it runs the learner and starts the next instance.
- The old leader then proposes one **closing cut**, while the new leader starts to propose. The epoch ends at that cut,
  or `overlap` blocks after the decision. Later slots are void. The new epoch's blocks execute next.
- An **alarm** is complaints from 16 replicas about one leader within a few seconds of ledger time, or proof that a leader equivocated. Its block ends the epoch, unless the complaints concern a leader that has already been replaced. So does a block that changes a key or an address.
- A replica keeps an instance until it holds the certificate of the epoch's last block.

Under `zyzzyva` a block's requests run when it is proposed, and are undone if another cut commits. Reports, the learner and
signatures always wait for the commit.
