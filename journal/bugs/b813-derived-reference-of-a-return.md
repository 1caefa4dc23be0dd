# B813: A return without `RtrId` was paid twice, or shared another's reference

- **Found by** models that tested the payment files, the upgrade and the open leads, and had not written them.
- **Symptom:** A partial return was paid again once its credit's position was added, and so was one that 0.4.0 had paid under `NOTPROVIDED`. Two equal returns of one message got `ACSC` for one movement.
  Returns, and camt.029s, to two banks with the same `TxId` collided, and a camt.056 was delivered twice.
- **Cause:** The derived reference hashes `MsgId` and the spelling of the original, without the payer's bank.
- **Options:** A reference from the credit's position would let two releases pay one file twice. A lookup of the other spellings misses a copy that is in flight.
- **Fix:** No derivation changes. The first delivery *claims* one spelling: it records a rejected transfer under a reference that all spellings share, whose amount identifies its choice. The ledger orders the claims, and every copy pays under the first.
  The claim's content tag omits the original's names, so it also shows whether two spellings are copies.
  A second claim gives a reference without a position to one payer's bank, and another bank's return uses the reference of its position.
  Earlier releases made no claim, so the records of all spellings are read first, and an equal return there stops the payment. A second, equal return of one credit in a message gets `AM05`.
- **Cost:** Up to two more requests and records, and one query, for each such return.
  A gateway of 0.5.0 shows a return under another spelling as a substitute. Terminals of 0.5.0 ignore claims, and can still pay a second spelling. For a recall that 0.5.0 delivered, see B1038.
- **Test:** `test_a_return_without_an_id_settles_once_however_it_names_its_credit`, which delivers four spellings concurrently, and the five tests after it. `references_and_content_tags_equal_those_of_release_0_5_0` pins the derivation.
