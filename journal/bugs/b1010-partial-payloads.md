# B1010: a `partial` remittance was pruned with three copies

**Found by** a model that tested the operator's tools and had not written them.

**Symptom.** Ten members upgraded from 0.4.0, and seven ran archives. After pruning, the loss of three archives at a margin of 3 destroyed a remittance.

**Cause.** Only f + 3 holders have the payloads of a `partial` batch. The others attested their compact forms, and a quorum need include only three holders.

**Fix.** Every archive takes the full form from a holder's archive, and attests a retained block only with it. For a pruned block it asks at growing intervals, and reports nothing, because an earlier release may have deleted all copies.

**Cost and limits.** Archives store these batches whole. Pruning waits while no holder's archive supplies one. What 0.5.0 has attested is found only by the scrub, or by `archive restore --verify`.

**Test.** `partial_batch_is_attested_only_in_its_full_form`.
