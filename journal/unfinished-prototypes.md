# Two prototypes that are not in the product

## A learner that replays measured delays (de31de75)

It replays three blocks for each of eight arms, learns a residual for each protocol, and limits switches with a token bucket. These are the worst correct bank's p99 in ms,
simulated at n = 31 before its last edits, with one seed and about 49 samples for the smallest bank. Regret is against these two fixed protocols only.

| Condition | Prototype | `zyzzyva` | `leaderless` |
|---|---|---|---|
| Hub | 733 | 313 | 958 |
| Five regions | 395 | 315 | 598 |
| A round trip of 200 ms | 791 | 631 | 528 |
| Uplinks of 20 Mbit/s | 590 | 457 | 1,352 |
| One crashed | 360 | 414 | 358 |
| Mean regret of 21 conditions | 1.116 | 1.062 | 1.453 |
| Worst regret | 2.34 | 1.33 | 9.19 |

The targets are 1.04 and 1.15. Neither the hub nor 200 ms is traced. Three tests fail, and its test of a busy leader is weaker than the present one.

## A late start of an epoch for distant lanes

Under `leaderless`, `max(0, 2 × extra_delay − (round − 1) × block_interval_us)` was subtracted from the reported lag, and added to the deadlines. With one simulated seed, five regions
then took 352 ms, or 287 with early receipts. With both changes, 20 of 57 seeds failed, such as 56: a replica found that its intact disk lacked a statement that it had sent. That is not traced.
