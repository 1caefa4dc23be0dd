# A latency model with a bandit over its error

## Problem

BFTBrain's forest must try all 36 pairs of protocols before it knows anything, and again in each new condition. An epoch is
2 to 8% of a 25 s phase, so each bad trial shows in p99. On `changing-day.toml` the forest had a settled
p99 of 926 ms in the 200 ms phase of a first run, against 446 ms for the best protocol.

## What was tried

All figures are from the simulator at n = 31 and 1,800 requests a second, unless they say otherwise. The interval was 150 µs for
each member then, so they are about 9 ms below those in the manual.

| Step | Result |
|---|---|
| Quorum order statistics over the link matrix | Predicted 50.6, 227.4 and 274.6 ms where p99 was 56, 227 and 272 ms. The 5 ms are the batch interval, which the model leaves out. No constant was fitted |
| The worst bank as the objective | Moves the leader from site a to c on the five sites: 272 to 227 ms. The median request gets slower, 117 to 132 ms. Ranking by the 21st-smallest round trip alone would pick site b |
| Backlog divided by the reporter's own offered load | Wrong guess: the backlog covers all lanes. The cost read 500 ms at a true 56 ms and caused four futile trials in 30 s, each raising a second's p99 from 56 to 66 ms. Now it is divided by the rate in the log: no trial |
| One moving average for each arm; a trial after one sample | On seven real processes on a saturated machine, the first sample after a slow leader was 202 ms against 120 ms afterwards, and started a trial. Worse, whichever arm ran during a busy period kept the blame for good |
| Drift shared by all arms; three samples before a trial; the baseline measured again after it (chosen) | A disturbance of 1 to 19 epochs leaves no lasting choice (`disturbance_that_hits_every_arm…`). Adopting a better arm takes 6 decisions |
| An untried arm inherits the incumbent's error | After leaving a slow `zyzzyva`, the policy went to `zyzzyva-wait`. Now variants of a protocol share an estimate |
| Shared drift also for arms that wait for all votes | One equivocating voter takes `fixed:zyzzyva-wait` from 78 to about 420 ms, which the model does not see. As drift, that would need a trial and its budget. A jump of a third now counts against such an arm alone |

## Noisy hosts

Runs with 31 real replicas on virtual machines with up to 40% steal showed two faults that the simulator could not.

- The leader moved every 2 to 4 s for predicted gains of 5 to 10%, because the slowest host differs from epoch to epoch. A gain must now
  last for three decisions (four for a leader), unless the network has just changed.
- One run went to `sbft` and then to `pbft` within three epochs, and stayed there at 200 ms: with a slow host the fast path is predicted to
  fail, so `zyzzyva` only tied. It is now resumed on a tie.

Both fixes are tested on synthetic reports; their effect on those hosts is not recorded here.

## Intervals under CPU pressure

The first rule multiplied the interval by 1.5 above 85% utilisation and held it down to 70%. On paper that is a ratchet: with a
steady 75% from signature checks, every snapshot would lengthen it for good. It was replaced, before any run, by a target that is
a function of utilisation.

## The gain is small, and why

`zyzzyva` with racing paths is never slower than `pbft` unless CPU is short, and the simulator charges no CPU. With coded links,
optimistic tips also win under loss. All policies share the slow-leader alarm. So the protocol and the tip mode contribute nothing
there, and the goal of 36% was out of reach without weakening the fixed protocols. Switching to `pbft` under a slow voter was
considered and dropped: it gains nothing (94 ms either way), loses an epoch when the voter recovers, and gives liars a lever.
