# Checking the redesign's recorded histories

A model that wrote none of the code recorded clients' requests under faults, and read every changed fault test.

## Finds

| Find | Cause | Test |
|---|---|---|
| After a continuation from old copies that left the abandoned `pages/` or `index/`, 2,000 of 2,000 repeats settled again | A page was trusted by its table and number. It is now bound to its digest. | In `ledger` |
| A bundle was dropped if a waiting one had the same first payment | The read budget compared the first payment's digest. | None yet |

## What passed

Eight runs of the history checker had 94,918 requests and 75 power losses. Two were rolling upgrades from 0.6.0, two had seven members, and two ran on d9d99000. The checker rejected all 41 altered records.
About 120,000 repeats were answered correctly through 39 faults of the record store, and 31 invalid or extreme bundles lost no remittance.
No run had 31 members, the SDKs as clients, or skewed clocks.

## Tests that are weaker than in 0.6.0

| Test | Change |
|---|---|
| `payments_resume_after_an_outage_of_two_days` | Its limit is up to 3.5 s looser, because 20 s lay inside the terminals' back-off. The first entry has a new limit of 15 s. |
| The start on a full disk above the snapshot | It is an expected failure under rules version 7 (B6300). |
| The truncation of the active log | It runs only with format 6. The tests of links cover a part of it. |
| The sustained rate of the default limits | 30,000 a second for a key and 60,000 for a bank, for 8 days, instead of 60,000 and 150,000 for 15 minutes |
| `ack_that_a_liar_made_in_advance_ends_with_its_rejoin` | This expected failure now stops at the check of votes, before the forged request executes. |

The new test of the attacks bounds the 90th percentile, after a version with the 99th had failed, so it does not show the target. The simulator's check of votes is as strict as before, by reading,
but only the model covers the acks of a repaired member.

## Leads

- A member that lost its disk and its archive once lacked history for 69 s.
- With two liars of seven, restarts of correct members left simulated gaps of 5 to 8 s.
