# B1004: One replica stopped a bank's liquidity reads

**Found by.** A model that tested the clients and had not written them.

**Symptom.** All reads failed as `not_authorized` when the home replica answered with the receipt of the report.

**Cause.** The report's entry has the request's digest, so that receipt is valid, and the client then asked for the entry after it.

**Fix.** A receipt that already has the report is the result.

**Cost.** None.

**Test.** `a_liquidity_read_accepts_the_receipt_of_its_report`.
