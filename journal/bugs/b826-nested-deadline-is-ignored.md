# B826: A deadline with a child element was ignored

**Found by.** A model that reviewed the causes of other bugs and had not written the code.

**Symptom.** A transaction with `<XpryDtTm><a>…</a></XpryDtTm>` settled after that time.

**Cause.** That of [B860](b860-document-reads-differently.md): `find_text` found no leaf at the path, and so no deadline.

**Fix.** `find_text` fails, so a new transaction is rejected. A repeat of one that has settled keeps its result.

**Cost.** Such messages, which no schema allows, are no longer paid.

**Test.** `test_an_ambiguous_transaction_is_not_paid`.
