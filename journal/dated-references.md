# Dated references

## The problem

The ledger dropped a reference after 7 days, but accepted its payment for ever. Clients made up for that with file ages, results files, and payments that
could not settle, whose nonces, zero amounts and self-transfers were commands. 76 bugs had that cause, and two still paid twice with default settings
([K10](bugs/k10-file-without-results.md), B249). One window for all payments also limited each of 31 banks to 53 references a second. The last commit of that design is f09f054.

## The rule

Request ids never had the problem, because each contains its time. So a payment now signs its date, and a record stores the latest date that it has answered.
Both expire when a horizon passes them. The model checker visits 1,544,356 states without a violation, and finds one within six steps for each of ten weakened rules.
Two of those are easy to miss: a conflict must renew the record too, and a record of the other lifetime does not cover a payment, because the lifetimes change independently.

| Question | Choice | Rejected |
|---|---|---|
| What does a record store? | The payment time that it covers. A longer lifetime then extends payments and records together. | Its expiry, which needed a list of replaced windows and an assured window in every client |
| New operations? | Optional terms on the two existing ones. An undated transfer keeps its bytes and its meaning. | Separate variants double every `match`, and make all terminals switch together. |
| Does an undated repeat renew? | No. It cannot execute after its request has expired. | Each retry would take capacity, and a full table would hide a settlement. |
| Tomorrow's date? | No verdict. | Accepting it settles a value-dated payment early, and holds every record a day longer. |
| The time zone | A POSIX rule, which applies from the next day on | A name makes execution depend on each replica's database. A change of the current day would let its payments outlive their records. |
| Other content rules | A number and a digest that the payer chooses | The ledger would have to parse ISO 20022, and could not compare encrypted remittances. |
| An imported settlement | It blocks the reference, without a verdict. | `already_settled` would let a bank obtain a receipt for a payment that it never made. |
| An expired payment whose reference has a record | It is not compared. | The record can be the rejection of a later, equal payment, although this one settled. |

A key could add a copy of one record for each new acceptance time, and a lookup visits every copy. So such a renewal covers a further 32nd of the lifetime.

## What we got wrong

- **A shorter lifetime first freed records at once.** That is safe for dated payments, but an undated retry would pay twice within the window that it was promised.
  An old test reminded us. Records now have their own horizon, which lags after a change.
- **A status query first returned the verdict of any held record.** A client that reports it skips the renewal, so a later copy pays. It now answers `needs_renewal`.
- **The history search first ended at the payment's expiry.** After a lifetime is shortened, the settlement can be later than that.
- **The SDK did not search at all after `payment_expired`**, because it took the rejection for that of an unexecuted request. Only the test on real replicas showed it.
- **The check for a suspended bank first preceded the lookup**, and so rejected the repeat of a settled payment.

## Cost

A record grew from 52 to 55 bytes, for its rule and verdict. Each page also starts with 6 bytes of every key, from which the filter is built, so that a restart will need only a tenth
of each page. It still reads and hashes them all. [Performance](../docs/performance.md#135-million-records) has the figures for 135 million records.

Each payment probes two hash indexes. Their first loads were 18% of the benchmark's samples, so they got a loop of their own. Three alternating runs took 1.30, 1.92 and 1.96 µs
for a payment before, and 1.67, 1.24 and 1.14 after. Two copies of one binary differed by a quarter on that machine, so the gain is uncertain.

## Old records

An old record has a key but no text, so a final rejection cannot be moved to its reference's key. It stays under its own, which is probed only while such a record is held.
Old payments had no date, and their terminals may have been 14 hours ahead of UTC. So each record is extended to the end of that day, and the first two days of the old window count as expired.
