# B1110: A misplaced `DbtrAgt` made a pacs.009 read as another bank's

- **Found by** a seeded test that deletes, moves, nests and adds elements, written by a model that fixed the gateway's messages.
- **Symptom:** A pacs.009 without its own `DbtrAgt` arrived as a message, although it had one of another bank elsewhere, such as in `SplmtryData`.
- **Cause:** The receiver checked the uniqueness of that name only if the transaction had the element.
- **Fix:** It always does. A cover payment may still have its only `DbtrAgt` in the underlying transfer, after its own `Dbtr`.
- **Cost:** A pacs.009 whose only `DbtrAgt` is in `SplmtryData` arrives as a substitute.
- **Test:** `test_a_restructured_message_has_the_values_of_the_ledger_or_is_substituted`, and case 10 of `test_a_valid_message_is_passed_on`.
