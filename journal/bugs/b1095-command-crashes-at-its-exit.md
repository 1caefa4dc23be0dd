# B1095: A process with a token key could crash at its exit

- **Found by** CI, once, in `test_two_banks_settle_a_day`.
- **Symptom:** `wulan statement` wrote a verified statement and then failed. With SoftHSM on a loaded machine, 6 of 600 runs ended with SIGSEGV or SIGABRT.
- **Cause:** So as not to wait for a name lookup, a command no longer waited for its workers. They could call the module while its exit handlers freed its state.
- **First fix:** A command waits for its threads for up to 0.5 s, after which none of 900 runs crashed. That left a slower token, and Python, whose threads are never joined.
- **Fix:** An exit handler, which runs before those of the module, waits for the calls in progress and blocks later ones.
- **Cost:** A pending name lookup delays the exit by 0.5 s, and a token that does not answer by 10 s. A call that returns after that can still crash the exit.
- **Test:** `test_a_command_exits_only_after_its_calls_of_the_token`, `test_python_exits_only_after_its_calls_of_the_token`.
