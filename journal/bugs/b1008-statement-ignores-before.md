# B1008: `statement --all` ignored `--before`

**Found by.** A model that tested the clients and had not written them.

**Symptom.** It printed today's rows for `--before 2020-01-01`, and exited with 0.

**Cause.** The argument parser waives a requirement, here `--from`, that conflicts with another argument.

**Fix.** The command checks that itself.

**Cost.** None.

**Test.** `test_a_page_refuses_the_end_of_a_period`.
