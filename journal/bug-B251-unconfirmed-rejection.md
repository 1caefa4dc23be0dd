# B251: an RJCT of release 0.3.0 was reported as final although another delivery had paid

**Found by** a model that tested payment files and had not written them.

**Symptom.** With release 0.3.0, a message got `RJCT` and its delivery to another path paid it. After the window, a rerun at the first path reported `RJCT`.

**Cause.** The check of a message's age trusted every rejection whose request was in the message's window, even if no run had confirmed it.

**Fix.** An unconfirmed rejection stops a message that is too old to be sent.

**Test.** `an_unconfirmed_rejection_stops_a_message_that_is_too_old`.

**Cost.** A late rerun of a message with an `RJCT` of release 0.3.0 needs `--allow-old-file`.
