# B1514: The results of a return had a reference under which it was not paid

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** For a return without `RtrId`, `wulan_reference` was another return's, or unused, so `find-payment` called a settled return unpaid.
- **Cause:** The run selected the reference in a copy of the row.
- **Fix:** The report gets the reference of each request, and that of the record from which an earlier result was read.
- **Cost:** A rerun repeats one lookup for each such return. A row that is neither sent nor found keeps its own spelling's reference.
- **Test:** `test_returns_to_two_banks_do_not_collide`.
