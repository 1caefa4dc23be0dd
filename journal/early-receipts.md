# Early receipts

Header signatures took one delay after the commit: 105 of 418 ms at a round trip of 200 ms. The [construction](../docs/early-receipts.md) removes that delay.

**It is off.** The model checker passes it, but nobody else has tried to break it, and no sweep of faults has passed with it. The learner sets `has_early_receipts` once both have.

| Design | Outcome |
|---|---|
| Eleven plain speculative signatures | Unsafe: ten liars need one correct signer |
| Tokens that name the header, with a prefix rule for voters | Not built. Every vote would wait for execution. Tokens that name the vote need no new rule, and the mask covers the prefix. |
| Tokens that mask Shamir shares | Not built. Parity of the tokens is a third of the bytes, and the library was there. |
| All 31 members sign | Not built: 496 bytes of tokens in each vote instead of 176 |
| The first 11 of `leader_order` sign | Built first. On equal links that order changes in every epoch, so the first 5 to 7 blocks of each lost the gain. |

Simulated under `leaderless:coded`, with n = 31 and 60,000 requests a second, in ms. One seed each, with the last row's signers. The two runs also differ by other changes, such as those to forwarding.

| Condition | Mean of `certificate` | p50 | p99 | The worst bank's p99 |
|---|---|---|---|---|
| Round trip of 200 ms | 105 to 4 | 387 to 287 | 520 to 455 | 524 to 489 |
| One crashed, 100 ms | 54 to 2 | 272 to 226 | 358 to 313 | 455 to 348 |
