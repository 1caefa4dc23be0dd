# B1042: Valid messages were accepted and then substituted

**Found by.** A model that tested these fixes and had not written them.

**Symptom.** A camt.056 or pacs.004 of a cover payment, and a pacs.004 whose `RtrChain` has a third member, got `ACTC` or `ACSC` and arrived as substitutes. Release 0.5.0 passed them on.

**Cause.** The fixes of B860 and B861 allowed a checked name in a nested message only after the document's own element, and required each agent of both sides to be one of the two banks.

**Fix.** A return, a recall or its answer may have its only agents in the underlying transfer, and a nested message may have the only id of a name that the gateway does not verify: a `TxId` or an `OrgnlTxId` beside a UETR, or any id of a recall's original. None may precede a checked element of that name. The receiving side's agents are not compared ([B1044](b1044-moved-bic-replaces-messages.md)), nor is `RtrChain/DbtrAgt` if `InstgAgt` is the sender.

A return may also quote its original in a nested message: an amount or an id there may come first if it equals the ledger's.

**Cost.** A hub must not take an underlying transfer's agents for the sender.

**What stays a substitute.** A message must read, to an ordinary XML reader, as what settled. These do not, so passing them on would reopen [B860](b860-document-reads-differently.md) or B861. The substitute has the whole document as its text. A forger can send the same bytes, so no check tells the two apart. The sender's gateway could refuse them instead, but would then reject payments that 0.5.0 settles.

| The message | A reader that selects by name finds |
|---|---|
| Has another amount than the ledger's, or another id that would be the reference, only in a nested message | A value that the ledger has not verified, in the place of one that it has |
| Names another member as the sender in `OrgnlTxRef`, or in `RtrChain` without `InstgAgt` | Another bank as the sender, to which the hub then answers |

**Test.** `test_a_valid_message_is_passed_on`, and `test_a_message_whose_first_sender_is_another_bank_is_substituted` for the limits. `test_a_return_that_quotes_another_amount_is_passed_on` is expected to fail.
Case 11 fails without the comparison of a quoted amount, and 8 of the 11 cases without the exceptions for nested messages and chains. A model that had not written the fix found no further one that keeps B860 and B861 closed.
