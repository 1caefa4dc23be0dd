# B1044: A moved BIC turned undelivered messages into substitutes

**Found by.** A model that tested these fixes and had not written them.

**Symptom.** A payment settled, its `CdtrAgt` then moved to another bank, and the payee's hub got a substitute without the creditor's IBAN.

**Cause.** The fix of B861 compared the receiving side's agents with the present directory. The gateway has no earlier one.

**Fix.** That comparison is gone, as in 0.5.0. The ledger verifies the credited account, and a receiving agent cannot make a message pass for another sender's. Those elements must still be unique.

**The sender's BIC.** A running gateway now reads the directory every 2 s, also while idle, and remembers each identifier that a bank loses, with the last time at which it took the old entry for current.
A message of that time or earlier is checked against the old entry. So a late hub gets what a connected one would have got, and a later message under the lost BIC is still a substitute (B861).

That read made `/health` answer 200 for up to 3 s after a stream had stopped at a missing reading key, as a busy gateway always had. `test_an_event_waits_for_the_published_reading_key` failed, and `/health` now reads the keys itself.

**Cost.** A message may name another member on the receiving side. An idle gateway sends three queries every 2 s, as a busy one did. Two gateways can give one event different contents.

**What remains.** A gateway that started after the move, or did not read the directory between the entry and the move, delivers a substitute, which has the sender's verified account and the whole document as its text. Passing the document on needs proof that the BIC was the sender's when it paid:

| Option | Why not |
|---|---|
| Ask the replicas | The state has only the present directory, and no index finds the proposals that changed it. Either needs a new disk format. |
| Store the moves at the gateway | It stores nothing, so that any process can replace it. A new one would still lack them. |
| Accept a BIC that is now another bank's | That is B861: any bank could send under it. |

**Test.** Case 6 of `test_a_valid_message_is_passed_on`, `test_a_message_outlasts_a_move_of_its_senders_bic`, which was an expected failure, and `an_identifier_is_restored_only_for_times_before_its_move`.
The test of mutations compares the location of the receiving side's agents instead of their values. `test_a_new_gateway_passes_on_a_message_whose_senders_bic_has_moved` is expected to fail.
`test_a_message_outlasts_a_move_of_its_senders_bic` fails without the remembered moves.
- **Later:** From rules version 7 on, [the ledger keeps the moves](b6600-merger-pays-twice.md), so a gateway need not have seen one. The tests with a new gateway pass.
