# A memory reserve for the burst

**Problem.** On 31 virtual machines, the step from 60,000 to 150,000 transfers a second had a p99 of 1.6 s, and the rest of the burst 0.5 s.
We suspected the windows and the rate controller, but the hosts sent their full rate within two seconds. The simulator, which has no page faults, showed no such peak.
In those seconds each replica grew by 600 MB, and the mean system time of a host rose from 1.6 to 2.2 cores.

**Experiment.** Two steps, ten seconds apart, on one set of machines. One run each; two replicas' summaries were lost, so the history check is incomplete.

| | p99 of the first step, ms | Of the second | System time in the first step's first second, cores |
|---|---|---|---|
| 5b5ddbe | 1,737 | 1,012 | 2.16 |
| With 1.6 GB written and freed at the start, and no purging | 1,098 | 1,036 | 1.75 |

**Decision.** A background thread grows the process to 160 kB for each request a second, and the allocator returns no memory.

| Option | Why not |
|---|---|
| Reserve it all at the start | Every test replica and idle member would hold 1.5 GB, and a restart would take longer. |
| 32 kB for each request a second (built first) | It grew at 60,000/s, took 0.2 cores for the first 8 s there, and p99 was 152 to 168 ms in the first three of them, against about 140 later. |
| Keep the purge delay of 10 s | The reserve would be purged and faulted in again, every 10 s. |

The cost is that a replica never shrinks. Replicas that share a machine in the lab have few threads each, and so almost no reserve.
