# B869: plaintext settled although encryption was required, and nothing reported it

**Found by** a model that compared the manual's defaults with real processes, and had not written the code.

**Symptom.** A replica that had just been cut off stated the old key directory, and admitted a plaintext payment. Every member stored it, and no status or audit said so. An envelope without the regulator went unnoticed too (D24).

**Cause.** Only the admitting replica checks encryption, and it cannot know of a requirement that it has not executed.

**Fix.**

- A stale replica admits no plaintext that was created over a request's validity, 30 s, after its own ledger time. So a correct replica admits none that was created over 30 s after the requirement, however long it is cut off.
  `admin submit` returns only once every member states the requirement, or that time and 10 s for the clocks have passed.
- Every replica examines the batches of each block, and raises the warning `plaintext_ordered` or `regulator_omitted`, which also enters the log and the timeline. That parses each fully stored request once more.

A bound of 3 s, after which a replica is stale, would refuse a plaintext cluster's payments in every short stall. A ledger time of 0 is exempt: only an edited genesis gives a new cluster without encryption, and with that case a stored plan missed its mark.

**What cannot be fixed.** With a faulty replica, the payment still settles.

- Its text is exposed before any rule could act: the faulty replica has it from the payer, and sends it with the batch. A refusal to ack would come after that.
- A rejection at execution must be the same at all members, and under `coded` most have only a shard and the remittance's digest. A signed flag would not help, since nothing binds it to those bytes. For the same reason a faulty owner can hide the payment from the warnings.
- No check of the named keys gives the regulator the text. A payer that wants to omit it names its key beside a wrong seed, [which only the regulator can notice](b872-invalid-envelope-looks-like-missing-key.md).

**Fixable, and not fixed.** A cut-off replica still admits envelopes for the readers that it knows, so it can miss a new regulator. On real processes under `full`, all four members then raised the warning. Refusing those too would refuse the remittances of every cluster in a long stall. The payers' own directories end that after two minutes.
Rules version 6 could reject a plain content tag, which every member sees; that would stop such a settlement, but not the leak. The audit does not count such payments.

**Cost.** Before encryption is required, a replica that has been stale for 30 s refuses remittances as `not_ready`. Under load, a new regulator raises the warning for the payments that were in flight, which it cannot read.

**Test.** `stale_state_admits_no_plaintext_that_is_newer_by_a_validity`, `plaintext_is_reported_for_a_day_once_encryption_is_required`, `an_envelope_without_an_accepted_key_of_the_regulator_is_reported`, and on real processes
`test_a_replica_that_was_cut_off_orders_no_plaintext`. The first and the last two were seen to fail without their part of the fix. `an_ordered_plaintext_payment_does_not_settle` is expected to fail.
