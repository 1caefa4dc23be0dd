# B6: another member's shards counted as the own share

- **Found by:** A model that tested custody and the archive and had not written them.
- **Symptom:** Members that had copied a peer's archive file were `healthy`. The loss of one more disk then destroyed 200 of 200
  remittances.
- **Cause:** Storage took any form that was not compact for the share.
- **Fix:** One rule, `Owner::select_form`, chooses among all copies for the replica and the audit. It turns foreign shards into the compact
  form, so custody rebuilds the share.
- **Rejected:** `contains_share` alone: it is true for a non-holder's compact form, which would stop payees and substitutes from fetching.
- **Cost:** None known.
- **Tests:** `the_shards_in_another_members_archive_are_no_share`.
