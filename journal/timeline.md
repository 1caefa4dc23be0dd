# One timeline for the page, the console and the report

At f09f054 each of the three had its own rule for a row. The page listed only protocols and tip modes, so a slow leader's replacement showed
for the one second in which it was the newest decision. `ChangeTracker` now derives the rows from the blocks for all three. In a demo with 31 members,
the page and the report had 60 such rows, and the console the first 59, since it ends with the last phase.

**Late members are a label, not a health.** Health counts against the fault margin, and a late member still votes. The label comes from the
signed reports: half of the reporters, and more than f, must see a lag of 100 ms beyond their round trip in two consecutive epochs. The learner's own
estimate is finer, but it is not in the block. On a saturated machine, up to nine of 31 members were labelled at once.

**Wrong guesses.**

- The members' reports would show full uplinks. At 3 Mbit/s no decision was made for 12 s, so that row never appeared, and a view change marked
  a correct leader. The replica's own queues now give the warning, and suppress marks.
- A median of five samples would be early enough. `batches_lost` came 0.4 s sooner and pointed at large packets, so a queue of 500 ms counts at once.
- Every change of health deserves a row. Under load, members pass through `catching_up` for 200 ms, and those rows hid the others. A state must now last a second.

The report's charts had a `viewBox`, which scaled their labels to 5 px on a phone. Percentages keep the text's size without a script.
