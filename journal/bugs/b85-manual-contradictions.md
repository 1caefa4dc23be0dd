# B85: the manual contradicts itself

**Found by** a model that listed the manual's promises and had not written it. **Partly fixed.**

| Subject | Result |
|---|---|
| Pruning on a full disk | The stronger promise holds, within the time limits of [B2](b2-pruning-outruns-payee.md). |
| An old disk | The stronger promise holds, within the limit of K5. |
| `rejected` for a late return | The stronger promise holds, apart from the rest of K9. |
| Exit code 8, `equivocated`, a start with an unknown key, what an admin key reads, returns in feeds | Differences of wording, corrected. |
| Replay of every decision | Only the text changed. Decisions of versions 1 and 2, and those just after a gap, are still not replayed. |
| Signing again is "always safe" | Only the text changed, to the weaker "within the reference window". The stronger one needs an unbounded table (K10). |
| A retry gets the first receipt | Only the text changed. After 35 s that takes a lookup, which the SDKs make and HTTP does not. |
| Flooding | The stronger promise holds, apart from the rest of [K29](k29-tcp-handshakes.md). |
| Steering | Open: K30. |
| A leader that serves only some members on time | It is replaced if it is late for f + 1. For fewer that is impossible: see [K30](k30-bounded-slowdowns.md). |

The bugs named here have the tests.
