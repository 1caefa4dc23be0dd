# B4901: A key with an account range cannot pay another spelling of an id (open)

- **Found by** a model that tested payments and had not written them. It is a regression of [B4106](b4104-gaps-in-repeats-and-originals.md).
- **Symptom:** Account 0-7 had paid `INV17`. A key for 0-5 alone could not pay a different `INV 17`: each run gave `PDNG` with `content_not_comparable`.
- **Cause:** The status shows only a conflict, and the key may not read the other entry. `is_copy` treats that like a pruned entry, which may be a copy.
- **Why it stays:** The accounts are no part of a message, so the other entry can be this very transaction under another account map or directory. To treat a refusal as other content would pay that twice, which is worse. No code was tried. A fix needs a status that compares the content without the accounts, which is a change of the wire format.
- **Meanwhile:** Use a key whose range has both accounts, or another id.
- **Test:** `test_a_restricted_key_pays_another_spelling_of_another_accounts_id` is expected to fail.
