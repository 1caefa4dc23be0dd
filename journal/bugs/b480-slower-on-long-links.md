# B480: slower than 0.4.0 on long links while CPU time is scarce

Open. `swings.toml` at a quarter of its rate, with 31 replicas on one otherwise idle machine of 32 cores without AVX-512, in three alternating runs. Other tenants slowed the first pair. p50 / p99 in ms:

| Round trip | f09f054 | bcc580e8 |
|---|---|---|
| 5 ms | 494 / 2,212; 121 / 206; 107 / 161 | 545 / 1,589; 122 / 193; 120 / 210 |
| 50 ms | 3,785 / 6,783; 533 / 1,073; 428 / 856 | 537 / 1,020; 195 / 307; 194 / 311 |
| 200 ms | 2,032 / 3,949; 631 / 1,589; 569 / 954 | 1,311 / 2,228; 1,081 / 1,704; 733 / 1,384 |
| 200 ms, 2% loss | 10,617 / refusals; 700 / 983; 557 / 758 | 954 / 1,753; 889 / 1,655; 799 / 1,475 |

The likely cause is [the shared verification](../tick.md#result), whose wait for the verifiers' acks takes two message delays. bcc580e8 starts it later on long links, and that did not remove the difference.
