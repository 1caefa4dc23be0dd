# B77: A token that returned stayed unusable

**Found by.** A model that tested token keys and had not written that code.

**Symptom.** A token that was absent at first, or whose module had lost its connection, failed until the process restarted.

**Cause.** Such modules find their tokens only in `C_Initialize`, which ran once.

**Fix.** A call that cannot reach the token finalises and initialises the module, while no other call runs, and tries once more. It leaves a
module alone that other code initialised first.

**Cost.** That ends the sessions of the module's other tokens, whose keys log in again.

**Test.** `test_a_module_that_connects_only_when_initialised_recovers` and `test_a_token_that_was_absent_at_first_opens_later`.
