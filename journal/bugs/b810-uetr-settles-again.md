# B810: a UETR settles again after 15 minutes (fixed up to a rate)

- **Found by** a model that tested the known limits and had not written the code.
- **Symptom.** An instant payment settled, or got a final `RJCT`. After 15 minutes the hub sent its UETR again, as a standard transfer or with a new `AccptncDtTm`, and it settled.
- **Cause.** The instant record was dropped with its payment's lifetime. The date is no part of a payment's content, so the repeat had a lifetime of its own and found no record.

## Fix

Under rules version 6, each bank's instant table has a second, lower horizon. The records between the two are *retained*: they count towards no capacity, and still answer.
A UUID is bound throughout, and any other reference for payments up to the record's day, since a bank may number its transactions anew each day. `status` shows the age that the records reach.

| Question | Choice | Rejected |
|---|---|---|
| Where do they live? | In the instant table's pages, which are already on disk behind a filter | A copy in the standard table doubles the writes, and instant payments could then fill it. |
| How long? | The standard lifetime and 26 hours | Exactly that lifetime: a standard payment counts it from the end of its day, so a fallback on the seventh evening paid again. |
| How is the capacity applied? | In extents of 64 records, whose times are in memory | An exact count needs a disk read in each block. |
| Is the horizon stored? | Yes | Derived from the table, it would depend on which expired pages a replica still has, at the activation and after a higher capacity. |
| A reservation that times out after its record has expired | The timeout is recorded | The retained record would say `reserved` for a week. |

A lookup reads every copy of a record, and a repeat with a later acceptance time adds one every 28 s. Expiry bounded them at 34, and retention would have allowed 25,000.
So the 129th gets `record_not_renewed`. Reading only the latest copies was rejected, since the filter's false positives would then affect the result.

## Cost

Up to one standard capacity of records for each bank: with the defaults at most 1,000,000,000, or 5.7 GB of memory and 61 GB of disk (computed). 60,000 payments a second reach that in 4.6 hours.
A `TxId` can no longer be reused on its day. A record stores no acceptance time, so that day is the one of its execution or resolution, up to 28 s later.
A model that tested the fix showed that a payment which executes just after midnight therefore binds its `TxId` for the next day too, where another payment gets `AM05`.
We kept that: the alternative pays the first minutes' payments of each day twice.

## The search before a standard payment

A status query for a standard ISO 20022 payment searches the history for the times whose instant records were dropped early, and answers `needs_renewal` if it finds a verdict.
The terminal then imports that verdict with the payment's date, and sends the payment, which the ledger answers from the imported record.

| Rejected | Why |
|---|---|
| The existing lookup of a reference before each payment | It reads 50 KB of every retained segment, for ever by default, and also in a bank that has dropped nothing. |
| Returning the history's result without an import | `AM05` would not be final, since the message would pay once that block is pruned. |
| A new query | A replica of 0.5.0 cannot decode it. |
| Only the day before, for a UETR | It was the first choice: searches began at 187 instant payments a second instead of 46, and read a quarter. But Monday's fallback for Saturday's payment paid again. |
| Searching under version 5 | Every bank would search during a rolling upgrade. |

**Cost.** A gateway makes one batched status query before each standard payment, so it needs f + 1 answers before it sends one.
With four debug replicas on a loaded machine, one payment took 25 ms instead of 15 ms of a release build, and a message of 10,000 took 2.1 to 2.4 s instead of 1.5 to 2.2 s, or 3.8 to 4.1 s with searches of one segment.
Every bank searches for 8 days after the activation. A repeat with a later date takes one more request.

### Searches that never ended

We ran four replicas with a standard capacity of 20,000, up to 1,000 instant payments a second, and segments of 1 s. On 32 cores with a load average of 70 to 125, and about 2,800 segments:

| Build | `ACSC` of one message of 1,000, after each delivery of 25 s |
|---|---|
| Before (release) | 0, 0, 0, 0 |
| With the first three changes (debug) | 0, 16, 32, 71 |
| With all four (debug) | 208, 425, 876, 1,000 |

A single payment took 0.5 s before, and 100 took 16 s. Larger messages stayed `PDNG` for ever: the gateway waited for a whole batch, and each delivery began anew.

1. A replica keeps the progress of each bank's latest 4,096 to 8,192 searches, so an abandoned query is not wasted.
2. The searches of one query advance together, and open each segment once.
3. The gateway uses each partial answer at once, and drops the subjects that nobody waits for.
4. It repeats a query that has timed out, instead of starting other searches.

Ending a search after a fixed number of segments was rejected: it pays twice. The rate stays inversely proportional to the segments, so at 60,000 instant payments a second
we expect a few standard ones a second in the whole cluster. A file whose query takes over 10 s stops, and its next run continues the search.

### A search for every dated UUID (built, not kept)

Two more conditions extend the search and the import to any standard payment whose reference is a UUID. With four debug replicas on a loaded machine, and the default segments:

| After the first record was dropped | Without | With |
|---|---|---|
| A CSV row with that UETR | Pays again | `unknown`, and pays nothing |
| `wulan transfer` with that UETR, which asks for no status | Pays again | Pays again |
| A dry run of 20,000 new rows with UUIDs, three times | 0.5 to 0.9 s | 2.5 to 3.5 s |

So it closes one case, and leaves the command, the SDKs and HTTP. The cost grows with the segments: with the 2,800 above, that list would take over half an hour, and stop at each query of over 10 s (computed).
It would apply in every bank for 8 days after the activation, and also to the lists of 0.5.0's terminals, which import nothing and so gain nothing. Only an index of all references, like the one that the capacity limits, avoids both.

## What remains

- Before the activation, nothing is retained.
- Above the standard table's rate, records last less than the lifetime: 4.6 hours at 60,000 a second. After that, a repeat still pays if it is an instant payment, is no ISO 20022 transaction,
  or comes from a terminal of 0.5.0. So does one whose first payment is pruned or lost.
- No fix without memory exists for an instant repeat: it differs from 60,000 new payments a second only by a reference among 41,000,000,000, so each payment needs a filter of them all or a search.

## Tests

`crates/ledger/tests/ledger/retention.rs`, `retained_records_do_not_depend_on_what_is_in_memory` and the property test. `python/tests/test_dropped_records.py` has the search,
with `a_standard_transaction_is_searched_for_in_all_times_that_would_bind_it`, `search_for_dropped_records_continues_in_the_next_query` and `an_output_does_not_wait_for_the_rest_of_its_batch`. The first of these fails if a UETR's search begins only a day before its date.
`test_an_instant_repeat_gets_the_first_settlement` and `a_payment_settles_once_although_the_standard_capacity_is_exceeded` are expected to fail.
