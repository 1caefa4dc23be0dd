# B1201: The later of two concurrent lists proceeded on the earlier one's payments

- **Found by** a model that tested these fixes and had not written them, by reading.
- **Symptom:** Two dates of one id were declared at once, and the earlier declaration paid. A rerun of the other then paid a row whose reference a spreadsheet had rewritten. Shown on the real ledger behind the model client.
- **Cause:** Any record after the list's declaration counted as evidence that 0.5.0 had begun it. An own reference also has the record that the other date gave it.
- **Fix:** The recorded payment must have the list's date. At most 256 are fetched, and only if the id is reused.
- **Cost:** Each rerun looks up the other dates, which takes one status query under the default lifetime.
- **Test:** `the_later_of_two_declarations_does_not_proceed_on_the_rows_of_the_earlier`.
