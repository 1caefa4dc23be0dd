# The CPU cost of coded replication

**Problem.** On 31 six-core hosts, 21 survivors saved at most 196,000 requests a second, with 85% of their cores busy. Nobody had profiled the coded path.
