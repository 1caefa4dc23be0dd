# B4900, B4902, B4904 to B4907: regressions and a gap of the fixes of stated values

**Found by** a model that tested payments on real processes and had not written them. All but B4905 came with the fixes of
[B4100 to B4103](b4100-stated-values-are-ignored.md), [B4202](b4202-malformed-copy-of-a-return.md) and the wait of an enquiry for current replicas.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| B4900 | A message had two returns of one credit without `RtrId`, one with a malformed date. Its repeat gave `ACSC` to both, although one had moved money. | A malformed return read the claim, but was not among the equal returns that a message separates. | It is. If both name the credit in the same way, the malformed one gets `RJCT AM05`, in either order. | `test_a_malformed_return_is_no_copy_of_another_in_its_message` |
| B4902 | An enquiry that repeated the unknown agent of a payment with `RJCT RC01` stayed `PDNG`. | It required the payment's message, which no rejection has. | The record of an invalid transaction has no agents, so unknown ones are ignored there, like known ones. | `test_an_enquiry_may_repeat_the_unknown_agent_of_a_rejected_payment` |
| B4904 | An enquiry about a settled return got `NOOR` once a BIC of its credit had left the directory. | Only the return's message could confirm that agent. | The credit's can too. | `test_an_enquiry_about_a_return_may_repeat_a_removed_agent_of_its_credit` |
| B4905 | An acceptance by `TxId` settled although the payment's own group had `GrpSts` `RJCT`, if another group had not. | The id of a rejected group could select the payment. | An acceptance inherits only the ids of the other groups. | Case 8 of `test_a_contradictory_answer_accepts_nothing` |
| B4906 | With a round trip of 100 ms, an enquiry about 4,000 old credits by `TxId` got no status. | Each needed two searches, and all first ones preceded any second. | 64 are selected at a time, and a search that begins 5 s after the message is not repeated. | `test_a_large_enquiry_searches_only_once_for_most_old_credits` |
| B4907 | With 31 banks, about 210 of 300 malformed returns stayed `PDNG` in each delivery. | Each searched the credits of all 30 other banks. | The bank that the return names is searched first, and the others only if it has no such credit. | `test_a_malformed_return_searches_only_the_credits_of_its_payer` |

Each test fails without its fix.

- **Cost:** B4904 reads one more receipt for such an enquiry. A large enquiry by `TxId` about old credits makes little progress in its first 5 s: the script of B4906 got about 1,500 of its 4,000 statuses in each of two deliveries, with a debug build on a loaded machine.
- **Limits:** The 300 returns of B4907 take 3.5 s, and took 1.4 s before B4202. Thousands of them, or hundreds whose credit does not exist, can still exceed the time of a message and get `PDNG`. To skip the search would restore B4202's false `RJCT`.
- **Unchanged:** Group ids are compared only beside a `TxId` without a date. So an acceptance with a UETR, a position or a date counts if any group can be its own and is not rejected.
