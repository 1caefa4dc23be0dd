# B221: a key replacement lifts the limit on a lane's operations

**Found by** a model that tested the core and had not written it, from the code. It was not run on real processes, where it needs a modified replica.

**Symptom.** After the replacement of a member's signing key, its lane was exempt from the limit of [B42](b42-large-entries.md) until it advertised
rules version 4 again, which a faulty member need not do. This affected new clusters too.

**Cause.** `reset_member` set the advertised version to zero.

**Fix.** From rules version 4 it sets the active version, which is also the floor of an advertisement. The replacement voids the old key's pending
batches, so no batch of an earlier release can block the lane.

**Cost.** None.

**Test.** `key_replacement_keeps_the_limit_on_operations_from_rules_version_4`.
