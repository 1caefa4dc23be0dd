# B831: One replica could confirm, replace or hide a credit

**Found by.** A model that followed up other testers' leads and had not written the code. Another, which tested readers, found the open reservation.

**Symptom.** A gateway answered `ACSC` for a credit that had gone to a third bank. With an older receipt, its own replica kept a settled credit `PDNG`, or sent a return to an earlier payer (part of B814). An empty answer kept `lookup` at `reserved`.

**Cause.** `find_credit` and `find_resolution` took one replica's answer. A receipt proves its own entry, but neither whose credit was asked for nor that no later one exists.

**Fix.** Both use a `ReplicaPoll`. `find_credit` waits for f + 1 receipts with the same payee's bank, of which one is a correct replica's, and returns the latest of them. So the client need not know its bank. Agreement on the position would also be safe, but two lagging replicas could then outvote a newer credit that the client has seen. `find_resolution` returns any verified resolution, and needs f + 1 replicas for "open".

**Cost.** f + 1 searches for each credit by name, instead of one. All f + 1 may lag by a few seconds, so `None` is never final.

**Test.** `crates/client/tests/credits.rs`.

The script of the redirected return reuses a reference on its day, which [B810](b810-uetr-settles-again.md)'s fix now prevents. A copy with the same check reaches that under rules version 5, and under version 6 by a record that is dropped early.
It fails on 0.5.0, and passes on 50d3bd65 under both versions, also without its trigger.
