# B892: One slow payee slowed a whole file to 2 rows a second

- **Found by** a model that tested the command line and the Python package, and had not written them.
- **Symptom:** After one prompt row, 1,500 reservations of 4 s left 876 rows unsent after 60 s, among them one to another bank.
- **Cause:** The window took the payee's time for queueing, and shrank to 8 rows for good.
- **Fix:** A row leaves that window with its reservation's receipt. Each payee's bank has its own window and queue, which still shrinks if answers queue up. At its smallest size it takes the current delay as the new minimum. The same file now takes 9 s.
- **Test:** `a_slow_payee_delays_no_row_to_another_bank`, `one_prompt_answer_does_not_slow_the_rows_of_a_slow_payee`.
