# B132: A message with a future CreDtTm paid twice

**Found by.** A model that tested the fix for B128 and had not written it.

**Symptom.** A future message was paid with `--allow-old-file`, as the error advised. After the window, a delivery to another path paid it
again without any option.

**Cause.** A message's age assumes that no run sent it before `CreDtTm` less a tolerance, and the option broke that assumption. The second
delivery is then identical to that of a new message, so only the first can be refused.

**Fix.** No option sends a message before that time. The tolerance grows from a hundredth to a seventh of the window, so that by default a
wrong offset or `T24:00:00` is still paid. The year 9999 counts as a missing time, for which every delivery needs the option.

**Cost.** By default, a message that is over a day ahead must wait, and one that is 6 days old needs the option, instead of 6.93 days.

**Test.** `test_no_option_pays_a_future_message` and `test_the_age_of_a_message_includes_the_clock_tolerance`.
