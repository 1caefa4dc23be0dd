# B602: a longer tail than 0.4.0 on short links

Open, and not traced. On 31 hosts at 60,000 transfers a second and a round trip of 5 ms, p50 / p99 was 94 / 272 and 100 / 220 ms at 6a9eab24, against 80 / 150 and 77 / 138 at f09f054.
The runs alternated. At 50 ms, p99 was 414 and 365 against 270 and 328, with equal medians. An [earlier set of hosts](../hosts-0.5.0.md), without AVX-512, had the opposite order.

The new release also encrypts, and writes its history twice. Its `vote` stage took 18 ms at 5 ms, which suggests that members share the verification although they have two idle cores.
