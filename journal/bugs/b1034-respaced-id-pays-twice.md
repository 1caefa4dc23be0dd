# B1034: A `TxId` with other white space paid again

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** `transfer --file` paid both `INV 18` and the same id with two spaces. The gateway paid `INV 19` after a file, or a gateway of 0.5.0, had paid it with two spaces.
- **Cause:** Only the gateway checked the spelling of a new id.
- **Fix:** The fix of B818 for files refuses a new irregular id. An id that 0.5.0 has paid with doubled spaces is looked up. It stays open for any other irregular one: the normal id has no bounded set of irregular spellings to look up, and the ledger has no index of normal forms.
- **Cost:** None beyond that of B818.
- **Test:** `test_a_file_pays_no_other_spelling_of_an_id`. `test_the_normal_spelling_of_an_id_that_was_paid_irregularly_is_not_paid` fails without that lookup, and is expected to fail for three spaces.
