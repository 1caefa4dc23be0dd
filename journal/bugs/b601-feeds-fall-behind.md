# B601: feeds fall behind at 31 members

Open, and not traced. Two runs at 6a9eab24 show it.

- On 31 hosts with every bank's feed, the worst feed's p99 was 1.4 s at 60,000 transfers a second, where the payers had 0.27 s. At 120,000 it was 6.0 s, and grew. The payers were no slower than without feeds.
- `production-day.toml` ran at 12,000 a second on 24 saturated cores. Disk use stayed at 33 to 41 GB for 20 minutes. During the sabotage by ten members it rose to 59 GB, mostly in the archives, whose segments the lab deletes
  only after it has verified them. The load's logs show feed queries refused as `busy`. The run was stopped after 24 of 46 minutes for lack of memory, and its record was not checked.
