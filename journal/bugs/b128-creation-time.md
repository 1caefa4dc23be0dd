# B128: An undated message paid twice, and valid times were refused

**Found by.** A model that tested the clients' fixes and had not written them.

**Symptom.** With a missing or future `CreDtTm`, a second delivery after the window paid again. `9999-12-31`, `T24:00:00` and 12 decimals
were refused with any option.

**Cause.** An unknown age counted as new, and the parser accepted less than `xs:dateTime`.

**Fix.** Such a message needs `--allow-old-file`. A sender's clock may be ahead by a hundredth of the window, which is added to each
message's age. A time without an offset gets its earliest meaning. B132 replaced the rule for future times.

**Cost.** Under a window of less than about a day, a time without an offset needs that option too.

**Test.** `test_a_message_of_unknown_age_needs_the_option` and `test_any_recent_creation_time_is_paid`.
