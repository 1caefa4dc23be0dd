# Two-phase payments

Instant payment schemes let the payee's bank reject a payment before it settles, and give it seconds to answer. The ledger settled at once, so a bank could only return a credit
that the payer had already reported as final.

## Decisions

**A hold, not an escrow account.** An escrow would put three rows into every statement and move net positions twice. A hold moves nothing: statements, closes, returns and audits see one
settlement, in the block that accepts it. The price is a lookup of the account's hold in every debit, which an empty table skips.

**The result is an entry that execution generates.** A timeout has no request, and one answer ends up to 100 reservations, but both banks need a receipt for each payment. So a block may have more
entries than requests. A resolution repeats the transfer and the payer's request id and digest. It is then a receipt of that request, a row of both feeds and the original of a return, under the
existing proofs. Its remittance stays in the reservation's block.

**Answers share a signature.** One request for each answer would double the signatures, which are most of a payment's cost.

**A result is a second record.** Pages of references are immutable once full, so the reservation's record cannot be changed. The later record prevails. The model checker finds a wrong
answer for each of five weakened rules, such as a renewal of an open reservation's record, or an acceptance after the payment's expiry. Hence the deadline is also capped by the lifetime.

**A release is always final.** Otherwise a payer's retry after a timeout could settle a payment that both banks have reported as rejected.

**A freeze acts at the acceptance.** Releasing an account's reservations at its freeze would need an index by account, and unbounded work in one request.

**Payers wait with a query.** Keeping the request pending would tie the result to one connection and to the 35 s of the duplicate table. A `resolutions` query works from any replica, for
both banks and after a restart. A client batches its open reservations into one, and the replica parks it until a block resolves one of them.

## Bounds

A block times out at most 8,192 reservations and generates at most 24,576 entries, so the first block after a stall stays small. An overdue reservation that waits for a later block can only time out.
The timeout is at most 300 s, which bounds how long a payee can hold another bank's funds.

## Cost

31 replicas and their load ran on 20 cores of a shared machine, with logs on tmpfs, 8,000 terminals, requests of 1,024 bytes, a round trip of 20 ms and steps of 4 s. Each cell has two runs, and every check passed.

| | Plain transfers, without a reference | `two_phase_fraction = 1` | Ratio |
|---|---|---|---|
| Highest step with p99 under 1 s | 40,000; 40,000 | 16,000; 14,000 | 40%; 35% |
| Most saved a second | 41,655; 42,365 | 17,080; 14,812 | 41%; 35% |

**The target of 40% was met in one run of two.** Each lab terminal waits for its own payments, so nearly every payment also costs a signed query.

**Other payments were to get no slower, but take 5% more instructions** in `execution_benchmark`: 5,545 against 5,276, without SHA-256's compression, by Callgrind on 100 blocks (68e8b59b and ce508e0f).
The median of nine timed runs rose from 1.40 to 1.51 µs, but their ranges overlap: 1.30 to 1.57, and 1.46 to 1.57. About 100 of those instructions classify a feed's rows.
