# B27: Copied results of 0.2.0 lose their age

- **Found by** a model that tried suspected wrong answers on the release binaries, and had not written the code.
- **Symptom:** After `cp -r`, a rerun after the window paid 1,200 of 600.
- **Cause:** The results' modification time stood for the first request.
- **Fix:** The age is unknown, and so too old, unless the input is older than every request id in the results; its modification time then counts. A row's own id does not suffice, because each run of 0.2.0 replaced it. A file that was edited between two runs of 0.2.0 still dates from the edit if no id of the first run remains. The second run would have listed a paid row as settled, unless its receipt was pruned.
- **Cost:** Sending the unknown rows of a copied or edited file of 0.2.0 needs `--allow-old-file`.
- **Test:** `earlier_releases::version_2_results_date_an_unknown_row_only_beside_its_unmodified_file`.
