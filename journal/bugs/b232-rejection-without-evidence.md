# B232: RJCT for a transaction that another delivery had paid

**Found by** a model that tested the clients and had not written them.

**Symptom.** Overlapping deliveries of a reformatted pacs.004 reported settled returns as `return_exceeds_original`. The renewal of an expired rejection reported `RJCT` while another delivery paid.

**Cause.** The run inferred from a rejection's code that no payment held the reference, with a list of exceptions. But a return's checks and a recorded rejection precede the reference's.

**Fix.** `confirm_rejections` is the only step that makes a request's rejection final, whatever its code. It reads the table at the rejection's height or later, and requires no payment but one that the plan has compared with the row. The record bars any later one. Without that answer the row is `PDNG`. An earlier rejection also no longer outweighs a later settlement whose receipt is pruned, which the new test found.

**Test.** `no_delivery_contradicts_another_of_its_message`. Its model gives a conflict another code, as the ledger does for a return.

**Cost.** One more query for the rejected rows. After Ctrl-C they are `PDNG` until a rerun.
