# B60: One liar aborted `statement --without-receipts`

**Found by.** A model that tested the clients and had not written them.

**Symptom.** A row with the ledger time 2^64 − 1 ended the command with exit code 1.

**Cause.** Rows reach the writer before the last one completes their verification, and the writer's error was fatal.

**Fix.** `stream_postings` keeps that error, and returns it only if all rows verify. Otherwise the next signer serves them.

**Cost.** A real write error is reported after all rows are read.

**Test.** `a_failure_of_the_output_counts_only_for_true_rows`.
