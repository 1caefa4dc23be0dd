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

## What remains

- Before the activation, nothing is retained.
- Above the standard table's rate, records last less than the lifetime: 4.6 hours at 60,000 a second. A repeat after that still pays.
  A search of the history before each standard payment would close that for the fallback, at up to 46 searches a second for each bank. It is not built. No search can precede each instant payment.

## Tests

`crates/ledger/tests/ledger/retention.rs`, `retained_records_do_not_depend_on_what_is_in_memory` and the property test. `a_payment_settles_once_although_the_standard_capacity_is_exceeded` is expected to fail.
