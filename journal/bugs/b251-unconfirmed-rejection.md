# B251: an RJCT of release 0.3.0 was reported as final although another delivery had paid

**Found by** a model that tested payment files and had not written them.

**Symptom.** With release 0.3.0, a message got `RJCT` and its delivery to another path paid it. After the window, a rerun at the first path reported `RJCT`.

**Cause.** The check of a message's age trusted every rejection whose request was in the message's window, even if no run had confirmed it.

**Fix.** An unconfirmed rejection stops a message that is too old to be sent. The first fix exempted a message without `CreDtTm`, whose confirmed rejections also had the time 0.
The results now hold `CreDtTm` itself, or without one the file's digest. Unlike the time from which the age counts, that does not depend on the window either.

**Test.** `an_unconfirmed_rejection_stops_a_message_that_is_too_old`, `an_undated_message_repeats_only_its_own_confirmed_rejection` and `a_late_rerun_repeats_its_rejection_after_a_change_of_the_window`.

**Cost.** A late rerun of a message with an `RJCT` of release 0.3.0 needs `--allow-old-file`.
