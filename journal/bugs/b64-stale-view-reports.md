# B64: a correct leader was barred on a stable network

**Found by** a sweep of the simulator: seed 710006258 at n = 7, on 399ce94.

**Symptom.** Member 5 sent no `NewView` for its view, lost it after 210 ms, and was excluded.

**Cause.** A leader counts a report only if it, or f + 1 reports, have reached that report's checkpoint. Two faulty members had let one correct
member certify slot 7 early, so only four of the five correct reports counted. Two members then caught up and repeated their reports with
checkpoint 9, but the leader kept each member's first report of a view. We first suspected catch-up; the leader had executed those blocks, and lacked only a certificate.

**Fix.** A report with a higher checkpoint replaces its signer's earlier one for the same view. Any quorum of signed reports was
already a valid `NewView`, so safety is unaffected. The budget for reports bounds the verifications.

**Test.** `new_leader_counts_a_repeated_report_with_a_higher_checkpoint`. Other fixes have changed the seed's timing, so it no longer reaches this state.
