# B481: a false margin in one simulated run

Open, and not traced. Of the seeds from 700,000 to 705,999 at 46e5fe54, only 703592 fails: at 5.1 s, replica 2 reports a margin of 1 and itself as healthy, but lacks block 1.
Whether the replica or the simulator's check is wrong is unknown.

```sh
wulan lab simulate --seeds 703592..703593
```
