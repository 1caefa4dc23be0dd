# B904: Tomorrow's time zone refused today's instant payments

- **Found by** a model that tested the payment files, and had not written them.
- **Symptom:** After a move to the west, an instant transaction with today's `IntrBkSttlmDt` was refused at once, even one that had settled.
- **Cause:** `ReferenceRules` had the latest zone, in which today had not begun.
- **Fix:** It has the previous zone until the first day of a zone further west. A zone further east is still reported at once: it refuses nothing, whereas the previous one would while ledger time lags. The encoding is unchanged.
- **Cost:** An idle ledger reports the previous zone until its next block.
- **Test:** `the_rules_have_a_zone_in_the_west_only_from_its_first_day`.
