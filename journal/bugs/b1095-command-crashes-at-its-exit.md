# B1095: A command with a token key could crash at its exit

- **Found by** CI, once, in `test_two_banks_settle_a_day`.
- **Symptom:** `wulan statement` wrote a verified statement and then failed. The kernel logged a segmentation fault in a runtime worker.
- **Cause:** It is inferred from the code. So as not to wait for a name lookup, a command no longer waited for its workers. They could close the token's session while the library freed its state.
- **Fix:** A command waits for its threads for up to 0.5 s.
- **Cost:** A pending name lookup delays the exit by that time.
- **Test:** That test, which depends on the race.
