# The trace of stages

**Problem.** A transfer met 13 deliberate waits in four crates, on up to four machines, and only their sum was measured.

| Option | Verdict |
|---|---|
| A histogram for each queue | Percentiles of queues do not add up, and say nothing of the slowest requests |
| Timestamps inside messages | Changes signed formats and the size of every packet |
| Every host samples by the request's digest, and the lab joins the records | Chosen |

The tracer only watches the events and actions of the state machine, so the simulator runs the same code. The lab keeps the keys
below a limit that it derives from the scenario. Hosts therefore agree without talking, and a host whose summary is too large
can halve its limit alone.

A terminal can choose whether its requests are sampled. The tables are bounded, so that costs only other samples.
