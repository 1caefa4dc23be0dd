# B905: A finally rejected row was offered for ever

- **Found by** a model that followed other testers' leads and had not written the code.
- **Symptom:** A reference that was rejected under `--final-rejection` went into one file of unpaid rows after another, and never settled.
- **Cause:** Only a release got a successor.
- **Fix:** Every recorded rejection follows the rule of [B815](b815-two-successors.md).
- **Test:** `only_the_date_of_a_final_rejection_gets_its_successor`.
