# A gateway without state

**Problem.** A hub could pay ISO 20022 only through files, at 370 single messages a second. The payee got neither the customer's name nor the IBAN, one bad transaction
stopped a whole message, and none of 52 public pacs.008 samples paid.

## Choices

- **No database.** The ledger's references already make a payment safe to repeat, and a feed position is a cursor that any replica understands. An outbox would have to be replicated to survive what the ledger survives.
- **A payment is submitted without a status query first.** A file asks first, so that a rerun sends nothing. For one message that would add a round trip between banks.
- **The remittance is the message itself**, reduced to one transaction. A binary form would be smaller, but every reader of statements would need our decoder. A ledger without encryption
  gets only the old text, since names and IBANs would otherwise reach every member.
- **The payee's gateway parses that message again.** A payer could send a pacs.008 over a million with a transfer of one cent. A message that differs from the entry is passed on only as text.
  Verified values are attributes of an envelope, because ISO 20022 has no element for a ledger account.
- **A rejection for an unknown agent is recorded**, as a transfer from an account to itself with the transaction's content tag. A local `RJCT` would be wrong twice: a later directory would pay
  the transaction, and a removed agent would reject one that has settled. `import_verdict` was the alternative, but it takes a record of seven days.
- **An unknown payment is `PDNG` with `NOOR`**, although schemes answer `RJCT`. A copy may still be in a lane, and a hub that reads `RJCT` refunds its customer.
- **An enquiry about a credit must name its payer.** Falling back from debits to credits would let a rival's cent under my UETR report my unsent payment as settled.
- **An unknown `CdtrAgt` does not fall back to `InstdAgt`.** A mistyped BIC would then be paid. The directory lists indirect participants instead.
- **The HTTP server is the replica's**, with its bounds on slow callers and its reload of certificates. It has no HTTP/2, so the limit on open files bounds the rate times the latency.

## Public samples

The samples are those of moov-io's `wire20022` and `fednow20022` and of Ballerina's `iso20022-to-swiftmt`, with the currency, dates, ids and members replaced. Each follow-up got a settled original first.

| Message | Accepted | Refused |
|---|---|---|
| pacs.008 | 25 | 18 not `CLRG`, 3 with wrong IBAN check digits, 1 with an intermediary |
| pacs.009 | 0 | 13 not `CLRG` |
| pacs.004 | 6 | 9 not `CLRG` |
| camt.056, camt.029, pacs.028 | 6, 11, 2 | |
| pacs.002 | 25 | 1 without a transaction |

All 181 answers were valid under their XSDs, and so were the 96 events for whose version `fednow20022` has one.

## Load

[Performance](../docs/performance.md#the-gateway) has the figures with mutual TLS. With plain HTTP on an idle 32-core machine, three runs at 15,000 a second and 200 ms had a p99 of 440, 439 and 439 ms, against the
terminals' 442, and a message cost the payer's gateway 250 µs. So TLS adds at most about 30 µs. The terminals' own p50 is either near 428 or near 525 ms in a run, also with one binary; the cause was not traced.
Payments that the payee accepts first had a p99 of 498, 709 and 582 ms at a round trip of 50 ms, and cost the payee's gateway 170 µs. Three runs at 37,000 a second failed, even at 20 ms.

**HTTP/2 works in a prototype, but was too late for release 0.5.0.** It used hyper's server, offered only to callers with a certificate, whose calls took no permit of a connection. These are single runs with 8 connections:

| Messages a second | p99 of the pacs.002; of the terminals, ms | The payer's gateway, µs a message |
|---|---|---|
| 15,000 | 538; 541 | 226 |
| 25,000 | 559; 549 | 209 |

It would not reach 37,000 by itself, which at that cost needs 7.7 of the 8 cores for the payer's gateway alone.
