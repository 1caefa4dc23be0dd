# What the fixes of 0.4.0 cost

399ce94 and 4f39fbd ran alternately on one otherwise idle machine with 32 AMD EPYC cores: 31 replicas, 30,000 transfers a second,
an emulated round trip of 20 ms, and data on tmpfs. The history check passed in every run. A few fixes followed 4f39fbd.

```sh
wulan lab run scenarios/steady.toml --output-directory out --rate-scale 0.5 --data-directory /dev/shm/d --retention-bytes 1000000000
```

| | 399ce94 | 4f39fbd |
|---|---|---|
| p99, ms | 1,172; 414; 1,761 | 680; 1,098; 1,237 |
| CPU time of the whole run, s | 1,129; 1,111; 1,187 | 1,094; 1,157; 1,157 |
| Peak of the median process's resident memory, MiB | 522; 508; 548 | 527; 537; 533 |
| Peak disk of a replica, MB | 765; 833; 630 | 639; 578; 633 |

The machine was nearly saturated, so p99 varies too much to show a difference. Reads, which now go to f + 1 replicas, were not measured
with 31 members. Each bug's file states its own cost.

## A later commit

bdbc00a ran in the same way. Memory and disk were not recorded, and the change to the pacer for [B238](bugs/b238-batches-starve-transfers.md) came after it.

| | 399ce94 | bdbc00a |
|---|---|---|
| p99, ms | 1,196; 746; 387 | 549; 569; 533 |
| CPU time of the whole run, s | 1,103; 1,051; 1,067 | 1,086; 1,076; 1,081 |

## Near the release

0dc708d ran in the same way. Each of its medians is within the range of 399ce94, except for the disk, which is 0.3% above it.

| | 399ce94 | 0dc708d |
|---|---|---|
| p99, ms | 901; 385; 383 | 463; 430; 383 |
| CPU time of the whole run, s | 1,094; 1,065; 1,070 | 1,081; 1,079; 1,066 |
| Peak resident memory of any replica, MB | 668; 620; 612 | 651; 640; 656 |
| Peak disk of any replica, MB | 698; 897; 898 | 902; 900; 902 |
