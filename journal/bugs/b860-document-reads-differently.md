# B860: One cent reached a hub as a verified message over a million

**Found by.** A model that tested the gateway as a bank's hub and had not written it.

**Symptom.** A document with the amount in a child of `IntrBkSttlmAmt`, with a second transaction in its header, or with a nested BIC, arrived with `content="message"`. An ordinary reader got the false value.

**Cause.** A record knows only leaves by path, so `find_text` did not see an element with children, and the receiver never looked at other paths. A hub may select the first element of a name.

**Fix.** `find_text` fails if its element has children or a repeated ancestor. `CheckedPaths` lists each kind's amounts, ids and agents, and their names may occur nowhere else, except later in supplementary data or an underlying transfer. The receiver also applies `check_elements`, and compares a return's original amount and reason, and the receiving agent. Only elements inside a record count as supplementary data. The record's fields are unchanged, since content tags hash them.

**Cost.** A valid message with, say, a `UETR` only in its supplementary data arrives as a substitute, with its XML as the text. [B1042](b1042-valid-message-is-substituted.md) relaxed these checks. An agent that neither the directory nor the account map has cannot be checked.

**Test.** `test_a_mutated_message_has_the_values_of_the_ledger_or_is_substituted` sends 300 seeded mutations of each of five kinds, and reads them with another parser.
