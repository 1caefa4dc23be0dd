# B604: errors at opening files stop a replica

Open. In one sampled seed, every attempt of replica 2 to open a file fails for 0.6 s. It needs a page of references meanwhile, and stops as it would for a damaged page.
The simulator permits no stop for that fault. The replica should wait and read the page again; the stop costs a restart.

```sh
wulan lab simulate --replicas 4 --seeds 921840..921841
```
