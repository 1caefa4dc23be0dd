# B822: A branch BIC bypassed the account map

- **Found by** a model that tested the command line and the Python package, and had not written them.
- **Symptom:** The map had `AAAADEFF`, and a payment from `AAAADEFF500` debited the directory's account of `AAAADEFF`.
- **Cause:** Only the directory fell back to the branch `XXX`.
- **Fix:** `find_bic_account` tries the branch and then `XXX`, each first in the map.
- **Test:** `test_a_branch_without_an_entry_has_the_mapped_account_of_its_head_office`.
