# Release 0.5.0 on separate hosts

## Questions

One machine of 32 cores saturates near 30,000 transfers a second with 31 replicas, and has no interface to fill. So it cannot answer these:

1. Do the tick and the shorter records hold `production-close.toml`, where 0.4.0 filled its interfaces? What gives out first now, and in which stage?
2. What is the highest rate with p99 under 1 s, and p99 at 60,000 a second with a round trip of 5 ms?
3. Does `learned` stay near the best fixed protocol when links are unequal and change?

Bytes and packets for each host depend on all 31 members, and the terminals need about a sixth of a core for 1,000 requests a second, and their own interfaces. So the cluster has 31 + 12 hosts of 6 cores.
