# Client retries

## Problem

A terminal cannot tell a silent replica from a slow cluster. With 40,000 terminals at 60,000 requests a second, each
sends 1.5 requests a second, so its own latency estimate is always stale. When latency jumps from 25 to 600 ms, no
estimate can follow for 600 ms. A timer of 200 ms would then fire for 24,000 requests, and each retry opens a TLS
connection.

## Options

| Option | Verdict |
|---|---|
| A fixed timer above the worst latency (2 s) | No storm, but a paused replica costs its bank 2 s. Not built. |
| TCP's estimator in each terminal | The storm above, by arithmetic. Not built. |
| One failover connection for each replica, shared by the process | Removes the handshakes but not the duplicate requests, and the lab would no longer measure one connection for each terminal. Not built. |
| A shared estimate, and retries that need evidence or budget | Chosen. |

The evidence is *overtaking*: a request that was sent later has been saved. That does not happen when the whole cluster
slows down or stalls. Without evidence a retry takes from a budget of 50 a second for the process, which a lone terminal
never exhausts, and whose successes produce the evidence when all terminals of a process share one home replica.

`crates/client/tests/terminal.rs` holds the bounds, on virtual time with 620 terminals: fewer than 100 retries at the
jump (1,200 requests in flight), fewer than 1,000 in a stall of 5 s (10,000 in flight), and under 500 ms for the worst
request when a home replica goes silent at a latency of 25 ms.

## Busy

Waiting for f + 1 refusals would multiply an overload by 11, and accepting one lets a liar end any request. Three
answers end a request, and one does when f + 1 replicas have just refused this process, since one of those is correct.
With every replica busy, 10,000 requests cause fewer than 100 extra transmissions.

Three answers also let three liars end a request. `client-failover.md` replaces that rule.
