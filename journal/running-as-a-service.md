# Stops, connections and memory of the HTTP API

Scripts that used a replica as a deployment would found calls without a response. The replaced design's last commit is f09f054.

| Case | Before | After |
|---|---|---|
| Three stops under 16 callers | 48 calls without a response, 41 of them paid | 0 |
| 12 busy connections for 130 s, round trip 40 ms | 9 and 11 calls lost | 0 |
| A batch beside slow readers of receipts | 503 | 200 |
| First answer of `/live` with a slow disk | 17 s | 0.1 s |

**Closing.** hyper's `graceful_shutdown` closes at once between two calls, when the next one is already on its way. Only a response can
announce a closure, so the lifetime, an unread body, a stop and the limit on connections all set `Connection: close`. hyper does not say when
a response is written, so a wrapper of the stream tracks each connection's phase. The idle timeout of 10 s had the same race with every
poller of that period, and with every pool's default. It is now 75 s.

**Stopping.** A call that arrives on an open connection during a stop is served, not refused: proxies do not repeat a POST after a 503,
and each connection has at most one more call. The waits of 5 s and 3 s fit the 10 s that container runtimes allow.

**Memory.** Reserving an answer's worst case, 11 MiB, let 23 readers fill the budget. A query has no effect, so it is now charged, and perhaps
refused, once its size is known. A share for each key was considered, but a bank has any number of keys, and an upload has none yet. Evicting the
slowest caller needs no identity. Its cost is that honest slow downloads evict each other once they exceed 256 MiB together.

Slow uploads could likewise occupy all 1,792 calls, so a call now counts only once its body has arrived.
