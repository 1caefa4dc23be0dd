# Early receipts

Header signatures took one delay after the commit: 105 of 418 ms at a round trip of 200 ms. The [construction](../docs/early-receipts.md) removes that delay.

It stayed off until three checks had passed: the model checker, a sweep of faults, and an attempt to break it by a model that had not written it. The last two both found
[B560](bugs/b560-masked-signature-causes-a-rejoin.md). After its fix, 720 sampled seeds passed. That attempt covered the cryptography only by reading: no simulated adversary decrypts masks.

| Design | Outcome |
|---|---|
| Eleven plain speculative signatures | Unsafe: ten liars need one correct signer |
| Tokens that name the header, with a prefix rule for voters | Not built. Every vote would wait for execution. Tokens that name the vote need no new rule, and the mask covers the prefix. |
| Tokens that mask Shamir shares | Not built. Parity of the tokens is a third of the bytes, and the library was there. |
| All 31 members sign | Not built: 496 bytes of tokens in each vote instead of 176 |
| The first 11 of `leader_order` sign | Built first. On equal links that order changes in every epoch, so the first 5 to 7 blocks of each lost the gain. |
| The 11 lowest trusted ids sign | Built next. Every one was needed: after ten crashes `certificate` took 17 ms until the next epoch, and on real hosts 4 to 10 members are slow at any time. |
| The 16 lowest sign | Built. It costs 700 bytes for each block and peer instead of 500. `certificate` stayed under 2 ms through the same crashes (simulated, one seed). |

Simulated under `leaderless:coded`, with n = 31 and 60,000 requests a second, in ms. One seed each, with 11 signers. The two runs also differ by other changes, such as those to forwarding.

| Condition | Mean of `certificate` | p50 | p99 | The worst bank's p99 |
|---|---|---|---|---|
| Round trip of 200 ms | 105 to 4 | 387 to 287 | 520 to 455 | 524 to 489 |
| One crashed, 100 ms | 54 to 2 | 272 to 226 | 358 to 313 | 455 to 348 |

At 200 ms the worst bank later took 430, 420 and 430 ms in three seeds. Its requests are forwarded, which costs one delay; a small bank takes about 300.

With 31 processes on one shared machine, `zyzzyva:coded`, 3,000 requests a second and a round trip of 50 ms, `certificate` fell from 37 or 38 ms to 3, and the median from 212, 218 and 213 ms
to 152, 175 and 162. The runs alternated f8537312 and 8755bc2d, so the other 14 ms come from other changes. The CPU time that it costs was not measured.

**Speculation starved.** It ran only in a poll without output, and nothing requested one. So masks left late, and p99 under `leaderless` was 142 ms at a round trip of 100 ms (n = 7).
A signer now waits for at most one poll, and p99 is under 120.

**A switch from Prime to SBFT** then took 164 ms, against 145 under either. Prime's certified closing cut left requests to the slower protocol, so a closing cut now has its successor's optimism.

**Tests that withhold header signatures** still passed with masks, which bypassed them. `Traffic::HeaderSignatures` now covers both.
