# Forwarding by lag

## Problem

A forward counted as confirmed once its batch was vouched. Three rules took it back: a timeout with 600 ms of slack, a lost
fork, and `take_back_uncertified`. Targets were chosen by load and distance, so a slow one kept its part. The largest
bank's lane, light on purpose, was the preferred target of all others.

A reading of `take_back_uncertified` found it safe, but slow: a Byzantine target kept its trust and its part of the
forwards for over a second, each time that its penalty ended.

## Choice

Only execution ends a forward, and lateness is relative to other forwards, as in TCP's RACK. That needs no timeout, and replaces
all three rules.

| Tried | Result |
|---|---|
| Detecting a slow own lane by comparing it with forwards | Blind to a full egress, which delays both. Lanes now report whether they queue. |
| A slow lane drops its share at once | Near capacity, lanes overloaded each other in turn. It now needs few others to queue, and falls over a second. |
| Unbounded lag | It fed the hedging threshold, so nothing was hedged under heavy loss |
| The same threshold while most lanes queue | Hedges added to the queues. The margin is then 800 ms. |
| Each sender picks the best lane alone | Senders herded: one lane carried two to three times the mean |

With one host at half its CPU among 31, other banks' p99 was 297 to 299 ms, against 309 without the fault (494682e, one run).
