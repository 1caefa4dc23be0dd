# B1200: Each refusal of a reused list id blocked the next date

- **Found by** a model that tested these fixes and had not written them, by reading.
- **Symptom:** A weekly list under one id was refused in its second week, as intended, and then in every later week, although the id had paid nothing within the lifetime.
- **Cause:** A recorded refusal counted as a run of the id, whatever its rows were.
- **Fix:** The record has the hash of the refused rows. It stops its own date as before, and another date only if the rows are equal or cannot be compared.
  Ignoring it for all other dates would pay a copy that is redated every day as soon as the first date expires, which 0.5.0 did not.
- **Cost:** An id with unchanged rows stays refused while it is tried at least once in each lifetime. A copy that is both redated and edited is new after the lifetime, and only the results beside it stop it (B812).
- **Test:** `a_refusal_stops_a_further_date_only_if_the_rows_are_equal`.
