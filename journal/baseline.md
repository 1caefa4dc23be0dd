# The baseline

The tag `baseline` is commit e180f421d2deaca0db5dae9ff8213941a8cc6549: the whole data path, before any tuning on separate
machines, with `forest` as the default policy.

## Figures

`steady.toml`, 60,000/s and 20 ms, on 31 machines of 8 cores with real disks and 8,900-byte packets, alternating with 4bf5cf5.
Both ran with `parameters.validity_after_us=10000000`, because the load hosts' clocks differ. All six runs saved every request and
passed the check.

| Commit | p50, ms | p99, ms | Worst bank's p99, ms | Protocol switches | Replica µs for each request |
|---|---|---|---|---|---|
| `baseline` | 183, 176, 158 | 1,344, 2,048, 1,036 | 1,999, 2,507, 1,360 | 16, 26, 36 | 34, 35, 34 |
| 4bf5cf5 | 138, 132, 138 | 268, 235, 236 | 315, 416, 383 | 0, 0, 0 | 34, 34, 33 |

The median p99 fell by a factor of 5.7. That is not the data path's gain alone: `forest` explores slower protocols, and the
baseline's load generator sent up to 210 ms late (p99), against 7 ms.

The baseline missed two of its own targets:

- With 1,450-byte packets on separate machines, a commit six minutes later collapsed to 22,000/s: see
  [congestion-collapse.md](congestion-collapse.md).
- On one 32-core machine it did not hold 30,000/s (p99 2.7 to 6.5 s): see [single-machine.md](single-machine.md).

## Where the time goes

Cores for each replica, by thread.

| Run | Signatures | Links | Core | Terminals | Log |
|---|---|---|---|---|---|
| `baseline`, separate machines, 60,000/s | 0.70 | 0.48 | 0.46 | 0.19 | 0.18 |
| 4bf5cf5, the same | 0.77 | 0.43 | 0.42 | 0.18 | 0.19 |
| `baseline`, one machine, 25,000/s | 0.17 | 0.16 | 0.12 | 0.06 | 0.06 |

On separate machines no thread is near a full core. The tail comes from packets and from machines that stall, and not from a replica's CPU.

## Runs that were discarded

- One `market-close` and one `saturation` run overlapped with load hosts of an aborted run. The lab derives the same genesis from the
  same scenario, so those terminals were served, and added about half to the load.
- One `recovery` run saved every request, but the binary was replaced while it ran, and the lab could not restart ten replicas to
  export their histories. An earlier one had a host with 45% of its CPU time stolen: that replica voted after 73 s, and
  the last phase, which needs it, had a gap of 12 s.
- A run of 4 replicas at 60,000/s was overloaded. It reported violations of real-time order, which we attribute, as in the run without emulation, to its load hosts' clocks: they
  differed by up to 146 ms, and the checker tolerates 50 ms.

## Commits of the published runs

The fault runs and the 8-core bursts predate the last fixes to overload and catch-up, and were not repeated.

| Runs in [the figures of 0.1.0](release-0.1.0-figures.md) | Commit |
|---|---|
| `latency` with 8,900 bytes | d3e1d36 |
| `latency` with 1,450 bytes, `recovery`, the 6-core bursts, 4 and 31 replicas, the shared single machine | 4bf5cf5 |
| `latency` without emulation | bcdd140 |
| The dedicated single machine | 8e78070 |
| All others | Main at various times in the hour before 4bf5cf5 |
