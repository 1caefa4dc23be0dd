# Replayed messages

## Problem

Every member sees signed requests in the lanes, and the queries that are sent to it. The gateway charged the signer before it
looked for a repeat, so replays used up a terminal's or a bank's rate, and eight of them evicted the terminal's waiter.

## Options

| Option | Verdict |
|---|---|
| Bind a connection to a key with a challenge | Breaks released clients, HTTP relays and shared connections. |
| A set of all digests seen | Exact, but 120 s of queries at 50,000 a second for each terminal. |
| Each terminal's latest creation time | Constant memory. Chosen for queries. For requests, a terminal could evade its limit with decreasing times. |
| The tables of pending and executed requests | They exist, and are exact. Chosen for requests. |
| Keep the first waiter | A faulty home replica has the request first, and can be the first waiter everywhere. No waiter is evicted instead. |

Conflicts and expired requests consume no id, so each replay is ordered again. Charging them to the connection would let any
terminal fill a lane over many connections, so they have a second set of limits for their signer.

## What remains

- A request counts once at every replica that it reaches before its batch does. A member that relays a bank's young requests
  can use that bank's failover rate at another replica. [Retries have priority](bugs/k26-shared-limits.md) over them.
- Repeats are limited for each connection, and each HTTP call is a new one. Signature verification bounds their total.
