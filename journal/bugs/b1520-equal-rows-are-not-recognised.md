# B1520, B1522 to B1524: A copy paid again beside the first results, whose equal rows were not recognised

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** A copy with a new id paid again if it wrote `12.5` as `1250`, had an ignored column `To` before `To account`, or had a reference rounded up to 15 digits. So did a copy with a new date, if the first list's unpaid file had paid its rows.
  Results that another program had saved with `1250.0` for `1250` stopped nothing either.
- **Cause:** The comparison guessed the first run's amounts and columns from its cells, knew only truncation, and matched only the exact id under another date.
- **Fix:** Results record each amount in minor units. Every column that can be an account or the remittance is compared, and so are both forms of a long number. A list's offers count as the list.
- **Cost:** One more column. Results of 0.5.0 have no such amount, so their `99` in major units still differs from `9900`, unless another row has a separator.
- **Test:** `equal_rows::*`.
