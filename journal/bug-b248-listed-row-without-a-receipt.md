# B248: the home archive can omit a row that another archive lists but does not prove (open)

**Found by** a model that restored a removed test case and had not written the client. It was not run on real processes.

**Symptom.** Only the home replica and one other hold some pruned blocks. The home replica omits their two rows. The other lists them, but refuses
`row_receipt`. The read returns a page without either row, and no error. Before, it returned only a correct prefix.

**Cause.** Since the fix for an invented row in [B20](bug-b20-false-credits.md#an-invented-row-stops-the-read), `compare_pages` ignores the page of a replica that does not prove
a disputed row. A correct replica also gives no proof if it runs 0.3.0, or is busy or unreachable for a query timeout after it has sent its page.
That fix also changed the test's servers so that the correct archive always sent receipts.

**Not fixed.** No fix was tried. If a missing receipt failed the read, one invented row would stop it again. `rebuild-statement` checks an archive's whole blocks.

**Test.** `the_home_archive_cannot_omit_a_row_that_another_archive_lists_without_a_receipt` is expected to fail.
