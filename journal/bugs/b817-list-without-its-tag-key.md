# B817: A list paid again without its tag key, or through one liar

- **Found by** a model that followed other testers' leads and had not written the code.
- **Symptom:** A list without references paid twice under another date: at a terminal with an old or a replaced `tag.key`, or after encryption if the own replica called its plain references unused.
- **Cause:** Only the rows' references linked two dates. Finding those needed the first run's key, or one replica's word.
- **Fix:** The lookup of [B812](b812-changed-list-id-or-date.md) needs no earlier key, and f + 1 replicas answer it. They also confirm each plain reference that the own replica calls used, so a liar cannot move a row to a second reference.
- **The last case:** A file of 0.4.0 has no declaration, so its copy still depended on the own replica. Asking others would let them test guesses of every new list's remittances.
  A paid reference is public, though. So a new list reads the certified statement of its accounts from before encryption, looks for its plain references locally, and asks f + 1 replicas only about those that it finds.
- **Cost:** For a lifetime and two days after `require-encryption`, each new list without references reads up to nine days of its accounts' rows. If no replica or archive has them, it needs `--repeat-list`.
- **Test:** `an_id_with_another_date_is_refused_at_any_terminal`, `test_a_list_id_protects_rows_that_were_paid_under_another_tag_key`, `a_new_list_stops_if_the_payments_before_encryption_are_pruned`.
  `an_undeclared_list_keeps_its_plain_references_although_the_own_replica_lies` was an expected failure. `test_an_undeclared_payment_is_found_although_the_own_replica_denies_it` fails without the fix.
  A file of the real 0.4.0 paid 201 for 101 beside such a liar, and now pays 101.
