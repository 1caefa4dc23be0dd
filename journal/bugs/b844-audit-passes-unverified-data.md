# B844: the audit passed what it had never verified

**Found by** two models that tested the operator's tools and recovery, and had not written them.

| Symptom | Cause | Fix |
|---|---|---|
| After a gap was filled, `--state` passed with 10 of 55 decisions replayed | Only heights above the checkpoint were replayed | A new block below the checkpoint restarts the audit |
| A damaged chain state gave 6, and then 0 | The checkpoint was saved before the states were verified | It records the verified states separately |
| The index of a segment that had been open was never read | Only heights were recorded | It also records the heights that were read from their segment |
| A source changed `Absent` to `Version1Absent`, and a correct member stored that | All absent decisions have one digest | A block with commitments is stored with `Absent`, and any other variant is damage |

A segment that ends with retired signers must also be [proven](b830-retired-key-forges-archive.md), or the audit is incomplete.

**Cost.** A state of 0.5.0 is discarded, and each filled gap costs a whole audit. In a block without commitments, the absent variants still cannot be told apart.

**Tests.** `test_state_keeps_no_verdict_on_what_was_not_verified`, `test_index_of_a_segment_that_was_open_is_verified` and `legacy_variant_of_an_absent_decision_is_not_copied`.
