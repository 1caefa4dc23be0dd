# B1311: One replica decided the balances of `admin list`

**Found by.** A model that compared the manual's defaults with the code, and had not written it.

**Symptom.** A faulty home replica could give any balance in `admin list accounts`, and any net position in `admin list caps`. The manual stated that as a limit.

**Cause.** Replicas answer at different heights, so their pages were compared without those values.

**Fix.** Each row's value is one that f + 1 replicas state, or else the median of at least 2f + 1. It is thus exact for an account at rest, and otherwise between those of two correct replicas. The query has no height, so replicas cannot be asked for one instant.

**Cost.** A page with a changing value needs 2f + 1 answers instead of f + 1. Under load, the net positions of one list need not sum to zero; those of `net-positions` do.

**Test.** `one_replica_cannot_change_a_listed_balance`.
