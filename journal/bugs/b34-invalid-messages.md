# B34: Invalid pacs.008 messages are paid

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** Version 02, check digits 99, a first `Document` without a namespace, and a foreign `RmtInf` were paid or misread.
- **Cause:** The reader compared local names, the version's length and the remainder only.
- **Fix:** Each is refused, as are characters that XML forbids. Character references in a namespace are resolved.
- **Cost:** Elements without the namespace of `Document` are refused, except in `SplmtryData`.
- **Test:** `test_iso_20022.py`, `test_an_invalid_message_is_refused_before_any_payment`.
