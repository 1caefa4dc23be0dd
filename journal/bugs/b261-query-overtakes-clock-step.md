# B261: after a freeze of its machine, a replica briefly denies a settled reference

**Found by** a model that tested the core and had not written it.

**Symptom.** A replica was stopped for 8 s, with monotonic clocks that omitted the pause, as in a frozen virtual machine. In 6 of 18 freezes it answered
a queued query with `unused_reference`, although that payment had settled.

**Cause.** Only the step of the wall clock reveals such a pause. The sampler reports it every 50 ms, and queued queries overtook that.

**Fix.** The core thread measures the clock's offset before each query and request, and reports a step first.

**Cost.** Three more clock reads for each query and request.

**Test.** The executor now measures the offset itself in each iteration, and `step_of_the_wall_clock_makes_the_state_stale_before_the_orderer_has_measured_it` covers that. No test in the repository freezes a real process's clocks.
