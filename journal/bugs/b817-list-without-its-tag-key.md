# B817: A list paid again without its tag key, or through one liar

- **Found by** a model that followed other testers' leads and had not written the code.
- **Symptom:** A list without references paid twice under another date: at a terminal with an old or a replaced `tag.key`, or after encryption if the own replica called its plain references unused.
- **Cause:** Only the rows' references linked two dates. Finding those needed the first run's key, or one replica's word.
- **Fix:** The lookup of [B812](b812-changed-list-id-or-date.md) needs no earlier key, and f + 1 replicas answer it. They also confirm each plain reference that the own replica calls used, so a liar cannot move a row to a second reference.
- **Open:** A file of 0.4.0 has no declaration. For a lifetime after encryption is required, a copy without its old results still depends on the own replica. Asking others would let them test guesses of every new list's remittances.
  `an_undeclared_list_keeps_its_plain_references_although_the_own_replica_lies` is expected to fail.
- **Test:** `an_id_with_another_date_is_refused_at_any_terminal`, `test_a_list_id_protects_rows_that_were_paid_under_another_tag_key`.
