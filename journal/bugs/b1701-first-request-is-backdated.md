# B1701: the first request to an idle new cluster was backdated

- **Found by** a model that tested the fix of [K16](k16-wrong-majority-clocks.md) and had not written it. That fix caused it, so no release has it.
- **Symptom.** A transfer that was submitted 10 s after its deadline settled, with a receipt dated 15 s before the submission.
- **Cause.** The block that starts ledger time took the median of the lanes, whose idle heartbeats are up to 30 s old, and ignored its cut's timestamp.
- **Fix.** Under rules version 6, that block has the same bound as every other: with requests, it is at most 1 s behind its cut. Under version 5, a cluster without ledger time does not become idle.
- **Test.** `first_block_with_requests_is_at_most_a_second_behind_its_cut` and `first_request_is_not_back_dated_under_version_5_with_a_member_down`.
