# B55: requests with many approvals slow every bank

**Found by** a model that tested authority and had not written it.

**Symptom.** A revoked terminal repeated a request with 1,360 approvals. Another bank's median latency rose from about 20 ms to over 600 ms.

**Cause.** The verifier counted each request as one signature, in its groups and in a connection's limit. One worker took 87,000 signatures
at once, while batches waited.

**Fix.** Groups and connections count every signature, for terminals, forwards and batches. The size limit of
[B42](b42-large-entries.md) refuses the largest lists before verification. A revoked key can now cause no more work than a flood of small
requests does, so its connection is not demoted: it may carry other terminals too.

**Cost.** One more pass over a batch's requests when it is queued.

**Tests.** `approvals_count_towards_a_group_of_signatures`, `an_oversized_operation_is_refused_before_verification`.
