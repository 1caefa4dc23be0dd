# B145: A rerun of an unchanged batch stopped, and `--new-list` paid twice

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** One row had `, "rent"`, and a later one the same payment without the space. The rerun said that a row had changed, and the offered `--new-list` paid 10,300 instead of 5,200.
- **Cause:** The fix of B88 compared the two readings line by line. Occurrence 1 of `rent` belongs to another line in each, so its settlement counted as a payment of release 0.2.0.
- **Fix:** Only a settled row that today's reading lacks on every line selects the old reading.
- **Since 0.5.0:** Such a cell is refused, as [B88](b88-padded-quotes.md) explains.
- **Test:** `padded_quotes::a_row_that_both_readings_have_is_no_sign_of_version_2`.
