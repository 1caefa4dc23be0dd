# B1624: An unchanged transaction got `AM05` in a new message

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** The `SplmtryData` of the whole message had another attribute.
- **Cause:** The fix of B1007 read the attributes from the document, to which that data is appended.
- **Fix:** A row has the attributes of its transaction alone.
- **Cost:** None.
- **Test:** `test_only_the_attributes_of_the_transaction_count_and_they_always_do`.
