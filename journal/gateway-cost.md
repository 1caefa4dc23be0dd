# What a message costs a gateway

**Problem.** In 0.6.0, three of four kinds of payment read statuses before they paid, and settled about 3,500 a second at a round trip of 200 ms. A message took 297 µs of CPU time,
and a connection of its own while in flight. The goals were one request for each payment, and under 100 µs.

## Reads before a payment

Four replicas and one gateway shared eight cores of a busy machine, with an emulated round trip of 200 ms. Rates are of 12 concurrent messages of 1,000 transactions, in two passes of one run.
The new build had the profile `measure`, which is slower than the release build of 0.6.0.

| Payment | p50, 0.6.0; now, ms | Settled a second, 0.6.0 | Now |
|---|---|---|---|
| Instant, UETR | 406; 410 | 12,426; 13,674 | 11,137; 11,104 |
| Standard, UETR | 602; 411 | 3,506; 3,575 | 12,650; 12,315 |
| Instant, `TxId` | 1,015; 411 | 3,497; 3,410 | 12,760; 11,085 |
| Standard, `TxId` | 1,189; 408 | 3,411; 3,375 | 12,260; 11,824 |

- **More queries in flight, alone,** gave the last three kinds 3,846 to 5,446 a second instead of 3,156 to 3,483, on three cores that limited the first kind to 5,387 and 5,794. Only full queries may exceed the old
  limit of 8. Otherwise a light load would send a query each millisecond, which f + 1 replicas verify.
- **The reads end when the replicas say so**, not at the activation of rules version 7. Records from before it may have been dropped, or be stored with their spaces, for one more standard lifetime.
  So the lookups remain in the code, and their tests run under rules versions 5 and 6.

## CPU time

Our first profile was wrong for its purpose: at 8,000 messages a second on three cores, HTTP/1.1 collapsed, and about a third of the samples were TLS handshakes. A higher latency needs more connections,
whose handshakes raise it further. HTTP/2 ends that. Its connections have no lifetime, since we expect older clients to fail their calls at a GOAWAY frame.

The profile after the changes below, with HTTP/2 and bundles, is flat:

| Part | Share of the samples |
|---|---|
| Tokenizing the XML | 13% |
| Checking the transaction, and its content tag | 18% |
| Encrypting the request, and its own shard tree | 15% |
| The bundle's shard tree and signature | 8% |
| Submitting, and verifying the receipt | 22% |
| HTTP/2, TLS and the router | 19% |
| The pacs.002 | 3% |

**The goal of 100 µs is not shown.** Three runs of the profile `measure` took 248, 273 and 258 µs a message at 8,000 to 10,000 a second, on a machine with a load average of 80 to 140. Another such run failed,
as did both of 0.6.0. No release build has been timed on an idle machine, which `scripts/measure_gateway.py` would do.

The changes were not timed one by one, because of that noise.

- A bundled payment has no signature of its own, which was 6.5% of the samples.
- A tag that is only a name inherits its parent's namespace without a lookup, and paths are compared bytewise.
- The usual payment no longer allocates the futures of lookups that it does not need.

## What remains to be built

1. One query for all records of a name. The searches for originals, the claims of derived references and their waits of 5 s can then go, with B814, B1091, B5200 and B5400.
2. A release later, delete `spaced_ids.rs` and the search in `dropped_records.rs`.
3. Let an acquirer read its predecessor's records, which ends the [`PDNG` on the day of a move](bugs/b6600-merger-pays-twice.md).
4. A bundled remittance is coded and hashed twice, for the payment's digest and for the bundle's. The payer also decrypts its own remittance into a receipt that the gateway discards.
