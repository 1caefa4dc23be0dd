# B1100: The rejection of a return with an acceptance time lasted only 15 minutes

- **Found by** a model that tested the clients and connectors, and had not written them.
- **Symptom:** A pacs.004 with `INST` got `RJCT RC01`, and the same bytes settled after the instant lifetime.
- **Cause:** A rejection is recorded as a transfer. With an acceptance time that has the instant lifetime, while a return always has the standard one.
- **Fix:** The transfer gets the day of that time. It then outlasts the return's own record by up to a day, so the history is searched first.
- **Cost:** One search for each recorded rejection of a return.
- **Test:** `test_the_rejection_of_an_instant_return_outlasts_the_instant_lifetime`.
