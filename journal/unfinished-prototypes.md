# A prototype that is not in the product

## A late start of an epoch for distant lanes

Under `leaderless`, `max(0, 2 × extra_delay − (round − 1) × block_interval_us)` was subtracted from the reported lag, and added to the deadlines. With one simulated seed, five regions
then took 352 ms, or 287 with early receipts. With both changes, 20 of 57 seeds failed, such as 56: a replica found that its intact disk lacked a statement that it had sent. That is not traced.
