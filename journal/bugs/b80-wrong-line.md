# B80: A wrong return is blamed on a valid line

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** A wrong `OrgnlClrSysRef` in the third return was reported for the first.
- **Cause:** One unreadable position failed its whole query.
- **Fix:** A missing receipt is fetched alone before it is reported.
- **Cost:** Up to 1,000 more queries before that error.
- **Test:** `test_iso_20022.py`, `test_a_wrong_position_is_blamed_on_its_own_return`.
