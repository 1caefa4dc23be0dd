# B109: A client rejected another machine's valid receipt

**Found by.** A model that tested the clients and connectors and had not written them, and independently one that tested the core.

**Symptom.** Two machines shared a key. The one with the faster clock paid just before a key change, and the other's lookup stayed
`unknown`.

**Cause.** To reject retired keys, the terminal took every id of its key in a range of times for one that it had signed after the change.

**Fix.** It records its own ids, for the 10 s after a change in which timestamps do not decide.

**Cost.** Memory for at most 500,000 ids.

**Test.** `terminal_rejects_retired_keys_for_a_request_that_it_signed_after_the_change`.
