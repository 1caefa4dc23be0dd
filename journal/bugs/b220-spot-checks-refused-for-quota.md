# B220: restored members accuse the correct peers that supply them

**Found by** a model that tested the core on real processes and had not written it.

**Symptom.** At n = 4 with `served_bytes_per_s = 800000`, members were wiped and restored in turn. After two to five restores a correct member had f + 1
accusers, was `missing_payloads` for ten minutes, and used up the fault margin. Its audit passed.

**Cause.** A spot check was an ordinary `Payloads` request. The member's own history fetch used up its quota at the holder, which refused the check
or paced its response past the timeout. Three such failures are an accusation.

**Fix.** A spot check is a request of its own, `SpotCheck`, for one index of one batch. A holder answers one in each half second for each peer beyond
the quota and without pacing, and still charges it. The checker is unchanged, so every refusal counts as a failure. Ignoring refusals
would let a holder that lacks its share refuse for good. An allowance for small `Payloads` requests would be used up by the member's own fetches.

**Cost.** One more transfer request in the peer protocol. A faulty peer can make a holder read two batches, and send two requests, a second beyond its quota.

**Limit.** A faulty holder can answer spot checks and refuse all other fetches, so it is not accused. It could before too, by answering only requests for one index.
It is one of the f faults, and a fetch goes on to the other holders.

**Tests.** `member_that_has_used_up_its_quotas_accuses_only_a_holder_that_never_serves` (it accused all three peers before the fix),
`flood_of_spot_checks_is_limited_by_the_quota`.
