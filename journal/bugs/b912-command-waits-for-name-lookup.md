# B912: A finished command waited for a name lookup

**Found by.** A model that tested the links and had not written them.

**Symptom.** With a silent name server, `transfer` printed its receipt after 1.3 s and exited after 10 s.

**Cause.** Dropping the runtime waits for blocking tasks, such as the lookup of the replica that was passed over.

**Fix.** Commands and the gateway shut their runtime down without waiting. They await their own file writes.

**Cost.** None.

**Test.** `a_finished_command_does_not_wait_for_a_name_lookup`.
