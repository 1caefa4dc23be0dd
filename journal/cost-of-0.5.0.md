# The cost of release 0.5.0

Dated references, running hashes and segments add work to every transfer. Their entries give each part alone: storage takes 2.7 µs a
request instead of 1.45 under `full` ([segment files](segment-files.md)), a referenced payment executes in 2.4 µs beside 135 million records
([dated references](dated-references.md)), and the running hashes take 0.1 µs ([feed proofs](feed-proofs.md)).

**The whole cost is not known yet.** One comparison ran `steady.toml` with `reference_fraction = 1.0` and `--rate-scale 0.5`: 30,000 a second, 31 replicas
on 32 virtual cores without AVX-512, data on tmpfs, no pruning. The commits alternated, and every history check passed.

| Run | Commit | Cores' wait for the host, s | Saved a second | CPU, µs a request and replica |
|---|---|---|---|---|
| 1 | f09f054 | 2 | 27,407 | 32.5 |
| 2 | 60fda82 | 395 | 15,115 | 42.6 |
| 3 | f09f054 | 436 | 14,973 | 43.9 |
| 4 | 60fda82 | 717 | 13,231 | 48.6 |
| 5 | f09f054 | 1,163 | 11,220 | 52.7 |
| 6 | 60fda82 | 1,079 | 11,065 | 51.9 |

Other tenants took a growing part of the host, and all six runs were overloaded. Runs with a similar wait have similar figures, which argues
against a large cost and shows nothing finer. The rate was a mistake too: it lies at the capacity, so a repeat should use 20,000 a second.

`instant-payments.toml` was started once beside builds and a sweep, at a load average of 140 to 170. Its tables grew by only about 27,000 records a second, so it was stopped after
five minutes. It needs an idle machine.

## Three lifetimes of instant payments

At e99b4fe, four replicas ran `instant-payments.toml --retention-s 60` once, on tmpfs and before encryption. They saved 62,013 requests a second and refused none, and all 56.4 million
receipts passed the check. p99 was 1,090, 108 and 82 ms in the three lifetimes; the first ran beside the test suite. In the last two, replica 0 held 18.14 to 18.15 million records,
1,540 MB of memory and 4.6 to 5.2 GB of disk.

At 833da7e5, with encryption and `--retention-s 30`, it ran twice beside builds, at load averages of up to 50 and 70. The first run refused 12,407 of 55.8 million requests as `busy`, within four seconds.
The second had the highest scheduling priority, saved all of them at 62,000 a second, and passed the check of 56.4 million receipts. p99 was 207, 676 and 745 ms; in the first run's quiet third lifetime it was 61 ms.
Through the last two lifetimes, the tables held 18.13 to 18.15 million records, a replica at most 1,685 MB of memory, and the four data directories 13.8 to 14.4 GB.
