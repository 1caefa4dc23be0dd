# B1055: the scrub deleted valid chain states

**Found by** a model that tested these fixes and had not written them.

**Symptom.** A replica started without its files of key changes, and deleted all states after the change within seconds.

**Cause.** The fix of B701 took a signature that the known keys cannot verify for damage.

**Fix.** The scrub deletes no state. It moves one that fails to `states/unverified/`, verifies those in each pass, and moves back each that passes.

**Cost and limits.** Audits lack such a state until the next pass. A damaged one stays in that directory.

**Tests.** `test_scrub_keeps_the_states_that_unknown_keys_have_signed`.
