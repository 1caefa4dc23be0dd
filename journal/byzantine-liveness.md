# Liveness against Byzantine leaders

**Problem.** A review of a0f2eea found five ways in which members that sign nothing conflicting stop or slow the ledger.
All figures are from the simulator, with a round trip of 10 ms.

| Attack | Before | After |
|---|---|---|
| Covering cuts only in void slots, n = 10 | No request in 284 epochs | Replaced; median 42 ms over 4 s |
| Bursts of slots with tips 500 ms old, n = 10 | Median 655 ms, never replaced | One alarm; median 41 ms over 15 s |
| Three of ten skip their `hotstuff2` proposals | Median 5.7 s; 6 of 7 correct members barred | Median 61 ms, longest gap 541 ms; only those three barred |
| Two ackers lose their disks in turn | A stall for good | The cut gets no votes |
| Ten silent leaders in a row, n = 31 | 13.2 s | 2.43 s |

## What a leader controls

The first two share a cause. Timers and complaints were measured in things that the leader controls: commits, proposals and
epoch numbers. Each now uses what it does not control.

- A tip's age is cleared by execution only. Restarting it on a void commit was meant to spare a correct leader, which does not
  need that: its cuts are cumulative.
- Voters pace slots at twice the leader's rate. At the leader's own rate, a voter that starts an epoch late would lag for all of it.
  With `overlap` as the head start, an epoch of 500 ms could still end in 200 ms (computed), so it is half an epoch.
- Complaints expire by ledger time. Keeping them by epoch for longer was rejected: the table is then unbounded while ledger time
  stands, and a leader can stagger the lanes so that no epoch gets a majority.

Looking for the same kind found three more, each now a test:

| Attack | Why nobody complained | Fix |
|---|---|---|
| Withhold one slot, and propose fresh tips after it | The delay to the first proposal was zero | Only a gapless prefix counts as proposed |
| Withhold each closing cut for 300 ms | The next epoch's proposals were timely | They count once the old epoch is closed, if the leader is the same |
| Serve 9 correct replicas on time, and 12 late | 10 votes trigger no fetch, and 12 complaints no alarm | Fetch from any voter after a round trip |

The fix for the closing cut failed twice. Commits in the next epoch also marked their tips as proposed. And one stall in an
epoch leaves the lower quartile of delays normal (median 50 ms), although it sets the tail. Three stalls in six epochs now draw a complaint.

## Deposed leaders

The log shows a lost view only if a later leader proposes a fresh cut before the decision. An ordered record of each lost view was
rejected for stable leaders: the decision is usually the first block after the stall, before such records can execute. Instead each
replica asks at once to skip the first leader of an epoch if it saw that member lose a view in the epoch before. The log then shows it.

## Blame under rotation

Restarting the measured gap at each view change removes the reported accusations, but not their cause. A leader that sends its block
late to two voters, while its accomplices do not vote, delays its successor's proposal at 19 correct replicas.

| Option | Result |
|---|---|
| Charge the gap to both leaders | Bars a correct member for each faulty one |
| The next leader relays the block to late voters | Sound only with a bound of 4.5 round trips (computed), near the timeout |
| Voters broadcast a late vote, certify the view, and time the leader from then (chosen) | Sound; detects a delay from about 2.5 round trips + 55 ms (computed), against 1 + 40 before |

A rotating leader that loses its view now draws an ordinary complaint, so the bar carries across epochs. Putting views in the
block would have done the same, at the price of a new cut format.

## Back-off

Linear back-off cost 33 timeouts for ten faulty leaders. The first f failures now cost none, and a new view without a proposal ends
after about 210 ms instead of 400. If the timeouts really are too short, recovery takes f more views. Leaders that do propose, to
too few replicas, still cost the progress timeout each: about 4.2 s for ten (computed).

## Votes need a copy

Voting on f + 1 acks let a cut commit with one correct holder. A voter now holds the chain. Two consequences needed rules of their own:

- Forks can fill a lane's window, which had only delayed execution and would now block the vote. The vouched chain of the next slot
  is therefore fetched beyond the limits. Doing so for every slot would let a leader force about 750 MB into each of its accomplices' lanes (computed).
- A tip that stays certified on retracted acks would be demanded of every leader. So a rejoin also withdraws certification.

A leader may still propose a certified tip that it lacks. A quorum of current acks implies a correct holder.

## What the adversary and a review found next

With the checks of a stable network, 23 of 3,000 seeds failed at first. Most were false accusations, and several came from the fixes above.

| Finding | Cause | Fix |
|---|---|---|
| One lane stays 300 ms late | A void proposal suppressed the sample of the real one | Each live proposal is sampled |
| A correct successor is barred | It inherited the delay of its predecessor's forced and void cuts | Delays count from the takeover |
| A correct leader loses its view at the start of an epoch | A faulty voter let only some replicas commit, and the others waited 200 to 400 ms to fetch | Fetch after 20 ms + a round trip; time a leader once it has started |
| A deposed leader is chosen in seven epochs in a row | All other members ranked lower | It ranks last for two epochs |
| Withholding lanes get the leader barred | Votes now wait for a fetch, and so did the sample | A vouched cut counts as proposed |
| Prime deposes a correct leader | Its bound had no room for one fetch | It waits for f + 1 late lanes, or allows for the fetch |
| A slow rotating leader is never timed | It announced the parent's certificate, so nobody formed it | Any early certificate starts the timer |
| Forged forks depose a correct leader | Their checks used up the quota of the peer that relayed the real batch | The owner pays |
| A forwarded request vanishes | Its vouched batch lost to a fork | It is taken back |
| Two of four replicas rejoin at once | One reported that it votes before that was synced, and then lost power | It reports after the sync |

Still open: a leader that serves only a minority on time keeps a median of 113 ms against 41 at n = 10. Fetching late
proposals bounds its gain, but also removes the delay that would have raised an alarm in that schedule.
