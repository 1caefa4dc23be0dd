# B161: an upgrade pruned by the earlier release's limit

**Found.** By a model that tested the operator's procedures and had not written them. Under `coded`, two of four members got a retention at the upgrade from 0.3.0, and
pruned their shards before the other two had copied the payloads. With one of those stopped, a payee's feed was `too_old`.

**Cause.** The manifest kept the pruning limit of 0.3.0, which covers only acks, and the pruner used it before the replica had computed its own.

**Fix.** The migration sets the limit to 0, as for a new data directory.

**Cost and limits.** A member without an archive prunes nothing until the upgrade has ended and it has its peers' claims. That includes
[a start without space](b121-full-disk-start.md).

**Test.** `an_upgraded_directory_is_not_pruned_before_the_replica_has_set_a_limit`.
