# What health means

`/ready` asked for a recent certified block, and the fault margin for any recent message. Both stayed green while a leader
ordered empty cuts, while a path dropped large packets, and while ledger time was a year ahead. A member with a clock 60 s behind
counted as healthy, so stopping another for maintenance made its clock the median and stopped payments.

| Option | Verdict |
|---|---|
| Send a probe payment | It needs a terminal key on the replica, and fills the ledger. |
| Watch the age of pending requests | An idle replica learns nothing, and overload would take every replica out of rotation at once. |
| Watch the heartbeats of each lane, and compare ledger time with the clock | Chosen. Heartbeats take the path of a request, at no further cost. |

The judgement moved from the node into the replica's state machine, so the simulator tests it.

- **Large packets.** The transport cannot tell a path that drops them from one that is slow. The symptom is the same on every
  transport: a member is heard, a quorum is up, and yet no batch of its lane gets a quorum's ack. Heartbeats are small, so an idle
  cluster shows this only after the first large batch.
- **Whose clock is wrong.** Comparing with ledger time blames the right clocks once a slow one is the median. Members are compared
  with the median of the clocks that are heard.
- **A pending jump.** At first a replica was unready until the jump was confirmed. Behind a load balancer, the request that
  confirms it would never arrive. Then it was ready after the hold, which was wrong for an idle cluster whose clocks had
  stepped. It now also checks its clock against the monotonic one.

## The process

- Ignoring errors of standard error was not enough: a reader that stops reading blocks the core thread. Lines pass through a
  bounded queue to one thread.
- A limit on the operator port's connections alone lets idle ones delay health checks, so the oldest gives way.
- Once replicas ignored SIGHUP, they would have outlived `wulan testnet` in a closed terminal. They now get the parent-death signal.
