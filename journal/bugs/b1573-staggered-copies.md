# B1573: a cluster cannot continue from copies of different times (open)

**Found by** a model that tested the operator's tools and had not written them.

**Symptom.** Each bank stopped, copied `data/` and restarted in turn. After the loss of all disks they started on those copies, and three of four stayed `rejoining` for good.

**Cause.** The newest copy proves that the others have lost votes, and a rejoin needs a quorum. The manual recommended such copies without saying that they must be of one instant. It now says so.

**Why it stays.** More than f members that have forgotten votes can fork the ledger, so no replica may ignore that proof by itself. A remedy needs a new procedure in which the operators name one block to continue from, and all members void their later votes. None was built.

**Test.** `cluster_continues_from_copies_of_different_times` is expected to fail.
