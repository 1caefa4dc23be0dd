# B480: slower than 0.4.0 on long links while CPU time is scarce

**Symptom.** `swings.toml` at a quarter of its rate, with 31 replicas on one otherwise idle machine of 32 cores without AVX-512, in three alternating runs. Other tenants slowed the first pair. p50 / p99 in ms:

| Round trip | f09f054 | bcc580e8 |
|---|---|---|
| 5 ms | 494 / 2,212; 121 / 206; 107 / 161 | 545 / 1,589; 122 / 193; 120 / 210 |
| 50 ms | 3,785 / 6,783; 533 / 1,073; 428 / 856 | 537 / 1,020; 195 / 307; 194 / 311 |
| 200 ms | 2,032 / 3,949; 631 / 1,589; 569 / 954 | 1,311 / 2,228; 1,081 / 1,704; 733 / 1,384 |
| 200 ms, 2% loss | 10,617 / refusals; 700 / 983; 557 / 758 | 954 / 1,753; 889 / 1,655; 799 / 1,475 |

**Cause.** An ack waits for its parent's, so a new verifier is a message delay late. The owner replaced it for that, and so on without end.
The owner's deadline also omitted the batch's way to the peers, and batches too small for thin forms used another set of verifiers.
The first guess had been the shared verification itself; starting it later on long links changed nothing.

**Fix.** A verifier is blamed only once its last thin form is weakly certified, the deadline includes that delay, and a receiver keeps its role for small batches. The three were not measured apart.

16,000 transfers a second at 200 ms under `fixed:leaderless:coded`, on an idle 32-core machine, in three alternating runs. `swings.toml` was not run again beside 0.4.0.

| ms | 833da7e5 | Fixed |
|---|---|---|
| p50 | 660; 729; 655 | 516; 465; 469 |
| p99 | 1,155; 1,188; 934 | 848; 758; 750 |

**Test.** `new_verifier_is_accountable_once_its_last_thin_form_is_weakly_certified`.
