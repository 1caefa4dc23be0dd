# B832: An acceptance got another payment's `ACSC`

- **Found by** a model that tested the gateway as a hub, and had not written it.
- **Symptom:** The payee accepted 9,000.00 by name and got the `ACSC` of an earlier cent, while the payer got a timeout. The payer had reused the reference after its expiry, or had used a UETR's upper case.
- **Cause:** The gateway's index of reservations never dropped a name. A UETR was converted to lower case, but the ledger compares bytes.
- **Fix:** An entry of the index matches a name only until its deadline. A name is searched for in both spellings, and two results give `PDNG`. A position needs no id.
  If a search finds a payment that ended over 30 s ago, it is repeated 5 s after the delivery, since the replicas may have lacked a newer one.
- **Cost:** A late repeat of an answer without a position takes 5 s. The index stores 16 more bytes for each reservation.
- **Test:** `a_reservation_matches_a_name_only_until_its_deadline`, `test_an_answer_gets_no_status_of_a_reference_in_another_case`.

The finder's script reuses a `TxId` on its day, which [B810](b810-uetr-settles-again.md)'s fix now prevents. A copy with the same check reaches that under rules version 5, and under version 6 by a record that is dropped early.
It fails on 0.5.0, and passes on 50d3bd65 under both versions, also without its trigger.
