# B40: `rebuild-statement` lacked a currency that a quorum had set

**Found by.** A model that tested payment files and statements and had not written that code.

**Symptom.** With only the genesis and a complete history, a CSV had no currency, and a camt.053 failed with "is not set".

**Cause.** The command read only the cached proof of the currency.

**Fix.** The replay takes it from the verified blocks or from `--after`. For a camt.053 it also searches the blocks after the period.
`verify-statement` checks such an unsigned currency against the blocks.

**Cost.** A camt.053 of a period before the currency reads on to the block that sets it.

**Test.** `test_a_rebuilt_statement_takes_the_currency_from_the_blocks`.
