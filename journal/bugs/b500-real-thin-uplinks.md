# B500: real replicas stall on thin uplinks

**Open.** 31 processes on one busy machine, `fixed:zyzzyva:coded`, a round trip of 50 ms, and `bandwidth_mbit = 45` from the first phase on. At 1,000 transfers a second,
which need under a quarter of those links, the first 6 s had gaps of up to 5.8 s and five view changes, with a p50 of 5 to 13 s. One run each of f853731 and e4a67578 showed it. Every request was saved.

With a ramp to 15,000 a second, some runs reached 8,000 to 11,000 a second after about 5 s, and others saved nothing for 10 s.

The cause is not traced. The simulator carries `conditions/uplink-20.toml` at a p99 of 237 ms, but it queues where the emulator drops, and it does not limit the links during the start.
