# B68: four of six replicas never started

- **Found by** a model that tested consensus and had not written it.
- **Symptom.** A quorum stayed `starting` when n = 3f + 3.
- **Cause.** The handshake needed n − f − 1 answers, which is a whole quorum at those sizes.
- **Fix.** It needs a quorum less one. All other running peers are [heard too](k5-old-disk-votes.md).
- **Cost.** None.
- **Tests.** `quorum_of_six_replicas_resumes_after_a_restart`.
