# B263: the renewal of a rejection confirmed the RJCT of a settled return

**Found by** a model that tested the clients and had not written them.

**Symptom.** A settled return got `RJCT` at a new path once another return held its `RtrId`. A rerun also confirmed the `RJCT` that release 0.3.0 had given to a late repeat.

**Cause.** The request that records such a rejection has an amount of zero, so the search for an equal return was skipped. `return_window_ended` then counted as proof that none had settled.

**Fix.** The search uses the row's amount, and a return that it finds is `ACSC`. If it fails, the return is `PDNG`, unless an earlier run has confirmed its rejection.

**Test.** The last case of `test_another_return_with_its_id_does_not_hide_a_settled_one`.

**Cost.** One more search for each such return. A dry run sends nothing, so it still lists the return as `reject`.
