# B602: a longer tail than 0.4.0 on short links

Partly fixed. On 31 hosts at 60,000 transfers a second and a round trip of 5 ms, p50 / p99 was 94 / 272 and 100 / 220 ms at 6a9eab24, against 80 / 150 and 77 / 138 at f09f054.
The runs alternated. At 50 ms, p99 was 414 and 365 against 270 and 328, with equal medians. An [earlier set of hosts](../hosts-0.5.0.md), without AVX-512, had the opposite order.

**Cause.** The `vote` stage took 18 ms instead of 5, and a request was verified 18 times instead of 34. One pause of a host made its verifications queue, and it then shared the verification
for 300 s, although it had two idle cores.

**Fix.** A queue counts only while the median member ticks. On another set of hosts, in the order of the runs, with p50 / p99 in ms:

| | Fixed | 6a9eab24 | f09f054 | 6a9eab24 | Fixed |
|---|---|---|---|---|---|
| 60,000/s at 5 ms | 82 / 178 | 96 / 202 | 70 / 145 | 103 / 399 | 82 / 197 |
| Its mean `vote` stage | 6 | 13 | 6 | 11 | 6 |
| 60,000/s at 50 ms | 198 / 338 | 193 / 283 | 202 / 258 | 238 / 406 | 196 / 305 |
| 150,000/s | 381 / 709 | 330 / 532 | 444 / 770 | 459 / 836 | 385 / 721 |
| Saved of 190,000/s | 183,000 | 185,000 | 167,000 | 185,000 | 183,000 |

Only the gain at 5 ms exceeds the noise. The cluster cost 53 core-hours. The simulated two-core hosts were not measured again.

**Open.** The rest is not traced. The new release also encrypts, and writes its history twice.

**No test shows it.** The simulator ran 31 members on `standard-frames.toml` at 60,000 transfers a second, scaled by 0.01, with a round trip of 5 ms. Over 6 s after a warm-up, p50 / p99 was 71 / 113 ms at f09f054,
and 68 / 113 ms after rules version 6 was added (one run each). It has no cost for encryption and no competing threads. A test on real processes would assert on the machine's speed.
