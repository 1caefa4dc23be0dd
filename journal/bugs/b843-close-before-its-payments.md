# B843: a day's payments followed its `close` event, or it had none

**Found by** a model that tested the gateway and had not written it, and by one that followed up other testers' leads.

## A close by proposal

- **Symptom.** On 12 of 25 days, the credits between two `close` events differed from the certified position.
- **Cause.** The event had the index of the proposal, but the whole block belongs to the day.
- **Fix.** A stream holds a close until its block has ended. The events in between have the id `HEIGHT:INDEX:CLOSE_INDEX`, from which any gateway reads the close again and skips what the hub has.

A cursor of 0.5.0 means "every row up to here", and none describes a hub that has a later row but not the close.

| Id of such a row | After a failover to 0.5.0 |
|---|---|
| Its position | The close is lost. |
| None, or one before the close | The payment is booked twice. |
| **One that 0.5.0 cannot parse** | Status 400, and the hub resumes at a newer gateway. |

**Cost.** A hub that parses ids must accept a third number. Only a block with a proposal's close and a later event has such ids.

## Days of 0.4.0 and earlier

- **Cause.** Pages of blocks before rules version 5 have only postings.
- **Fix.** A stream over such blocks takes each day's last height from f + 1 replicas. The first step of a statement states it, so the query is one that 0.5.0 answers, and needs no admin key.
- **A pruned day.** That first step was refused if the day's first block was gone, so the last closed day had no event. The heights are in the ledger's state, so a replica now answers the step, and refuses the next one.
- **Cost.** One query for each old day, and one more before a pruned day's statement is refused. The event has no `time`. A pruned day needs f + 1 replicas of 0.6.0.

## Tests

`close_follows_its_block_once_wherever_pages_end_and_the_hub_resumes`, `the_last_closed_day_has_its_heights_after_its_blocks_are_pruned`, `hub_that_changes_between_releases_neither_misses_a_close_nor_gets_it_twice` and `each_old_day_closes_in_the_page_that_passes_its_last_block`.
