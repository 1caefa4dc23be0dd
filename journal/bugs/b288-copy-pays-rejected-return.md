# B288: a copy at another path pays a return that has a final `RJCT`

**Closed in 0.5.0** by [dated references](../dated-references.md). The rest describes release 0.4.0 and its tests.

**Found by** the model that fixed [B287](b287-rerun-pays-rejected-return.md), with a variant of its reproduction.

**Symptom.** A pacs.004 names its credit only by `OrgnlUETR`, and gets `return_window_ended`. The credit has left the retained blocks,
and the payer uses the UETR again. A copy of the message at a path without those results then returns the new credit, with `ACSC`.

**Cause.** The ledger has no record of a late return's rejection, because that credit's window never reopens. But `locate_credits` now finds another credit.

**Options.** These were judged by the code, and none was built:

- Always scan the archives. Each pacs.004 would read the whole history, and a credit that no replica holds would still be missed.
- Refuse a credit that is later than `CreDtTm`. It misses a reuse within the clock tolerance, and a message without that element.
- Record the rejection by a second request, as for a conflict. This addresses the cause, but changes the verdicts on late returns,
  where the last change caused B287. There was no time for an independent test.

**Meanwhile.** Name the credit in `OrgnlClrSysRef`, or redeliver only to the path that has the results.

**Test.** The `copy` case of `test_a_late_return_stays_rejected_after_its_uetr_is_reused`, expected to fail.
