# B605: a simulated run with ten colluders does not recover

Open, and not traced. Of 64 seeds with 31 replicas and ten colluding members, one fails the progress check: the cluster has not recovered within 60 s, although no submission is open.
No safety check fails. Whether the replicas or the check are wrong is unknown.

```sh
wulan lab simulate --replicas 31 --all-byzantine --seeds 970017..970018
```
