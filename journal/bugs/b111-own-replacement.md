# B111: A bank could not confirm its own admin key's replacement

**Found by.** Three models that tested the connectors, the core and the operator's tools, and had written none of them.

**Symptom.** The change took effect, but `admin submit` and `admin confirm` said "not confirmed", and advised to keep retired keys running.

**Cause.** The confirmation's queries were signed with the key that had just been revoked.

**Fix.** Key changes are public, so a replica answers that one query for a former admin key.

**Cost.** Such a key, stolen ones included, gets 20 answers a second from each replica.

**Test.** `test_an_admin_key_confirms_its_own_replacement_and_reads_nothing_else`.
