# B1531: A camt.053 had no remittance for a cover payment

**Found by.** A model that tested the gateway and had not written it.

**Symptom.** A pacs.009 whose `RmtInf` is in `UndrlygCstmrCdtTrf` had an entry without `Ustrd`.

**Cause.** Only the transaction's own `RmtInf` and `RltdRmtInf` were formatted.

**Fix.** Those values appear too, after their path. On a ledger without encryption the signed text stays as it was, so the statement still lacks them there.

**Cost.** None.

**Test.** `a_statement_has_the_remittance_of_a_cover_payments_underlying_transfer`.
