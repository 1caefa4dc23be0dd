# Encrypted remittances

Up to 0.4.0, `grep` found one bank's customers' IBANs on the disks of uninvolved banks, also under coded replication, whose first shards are plain slices.
[The manual](../docs/encryption.md) has the result. This file has the decisions.

## Where the keys are named and checked

The first design put three key numbers into each operation, and had execution reject stale ones. Two things were wrong with that:

- A rejected request is on every disk already, so the rejection hides nothing. Only the entry replica can keep plaintext, or a text under a stolen key, from spreading.
- An operation's bytes go to all 30 peers, but only a ninth of a remittance's.

So the envelope names its readers, and admission checks them. No outcome depends on the directory, and a stale key is a refusal, which is never final.
The price: a payer with a faulty replica can omit the regulator. It could also have sent garbage.

The envelope holds whole public keys, not numbers. That adds 32 sharded bytes for each reader. In return the ledger keeps two keys for each bank instead of all,
and a reader needs no directory, also offline. A keyed transfer drops `remittance_digest`, which no rule reads, so its operation grows by 2 bytes and not by 34.

## The same payment under other keys

| Option | Why not |
|---|---|
| Deterministic encryption | A new reading key or regulator changes the bytes. |
| No tag: compare accounts and amount only | A UETR with another creditor would get `ACSC`. |
| No tag: fetch and decrypt the first payment | Every paying terminal would need the reading key, and unpruned blocks. |
| An HMAC under one rule | After a rotation a retry is a `reference_conflict`, so a paid payment reads as rejected. |
| Ask again with the plain digest | It gives f + 1 replicas a digest against which to test guesses. |

Each tag key has its own content rule, so the ledger says "not comparable", and a status query returns the record's fingerprint for a local comparison.
The tag is a block cipher's output instead of a MAC, because a stored request has no text from which to compute a MAC under another key.

Payments without a remittance have no tag and need no key. At first that made "the same reference, once with and once without a text" not comparable, where it had been a conflict.
Their records now have a rule of their own.

A stale referenced request is encrypted again under its own id. With a new id, the second could be rejected for lack of funds while a faulty replica still held the first.
A request without a reference is not encrypted again: its stored bytes would later find another digest under their id, and report `never_executed` for a payment that settled.

## Payment files

A derived reference was a public hash of the row, remittance included. References from the row's rank among equal amounts need no key. But a list id that returns with one more row
shifts the ranks, and pays an old row again. So they are keyed, and the declaration binds the key. A copy under another key is refused before it pays.

## Cost

Commits 3b23427b and 8e5a46ab ran alternately, four times each, on an idle 32-core machine: 31 replicas on tmpfs under `fixed:pbft:coded`, 4,000 terminals, 1,024-byte requests
and an emulated round trip of 20 ms. Each run had 8 s at 30,000 a second, and then 12 s at 100,000, which saturates the machine. The table has medians and ranges.

| | Without references: before | After | With references: before | After |
|---|---|---|---|---|
| Saved a second, saturated | 40,310 (28,442 to 42,498) | 40,982 (38,088 to 45,839) | 32,936 (28,911 to 35,421) | 32,089 (29,636 to 33,426) |
| A replica's µs for each request, at 30,000 | 27.2 | 26.9 | 27.6 | 27.4 |
| All terminals' cores, at 30,000 | 3.33 | 3.48 | 3.29 | 3.50 |

The saturated rates differ by +1.7% and −2.6%, but their ranges are too wide to show 3%. CPU time is steadier: replicas pay nothing measurable, and terminals 5 and 7 µs for each request,
which is under 1% of the machine. A prototype had suggested 2 µs.

Two costs are not in the table. The requests kept their size, so the text shrank by the envelope's 290 bytes; with an equal text, a request grows by that much, or by 402 with a regulator.
And the lab's terminals share seeds within a process, while separate ones would each seal one for every payee bank each hour.

To resolve 3%, two clusters of one binary then ran at the same time on the same 20 cores, so that both saw the same noise. Their referenced requests had 565 and 566 bytes, from which size on the lab encrypts.
The table has the CPU time of all replicas and terminals for a transfer, in µs, for each pair of runs.

| | Plaintext | Encrypted | Difference |
|---|---|---|---|
| 31 replicas, 6,000 a second | 1,508; 1,506; 1,510 | 1,522; 1,509; 1,508 | +1.0%; +0.2%; −0.1% |
| 4 replicas, 40,000 a second | 207; 194 | 212; 197 | +2.1%; +2.0% |

Terminals pay about 4 µs, and a replica at most 0.3. Fixed costs dilute the first row, so the second is the stricter one. Both compare requests of equal size, not of equal text.

## Left out

Sealing the two key files to each terminal's key, through the ledger, would save copying them. Token keys cannot decrypt, and every terminal would get the reading key.

## Reasons for the construction

```text
seed ──HPKE──► payer's bank, payee's bank, regulator       once an hour for each process and pair of banks
  └─HMAC(request id, accounts, amount, nonce)─► payment key ──AES-256-GCM──► text
                                                    └─SHA-256─► commitment
tag key ──HMAC(reference)──► key ──AES of the text's digest──► content tag
```

| Choice | Reason |
|---|---|
| HPKE's ephemeral keys derive from the seed | A reader seals the seed again, and so verifies the other readers' copies. |
| The payment key covers the request | A copy of the envelope in another payment does not decrypt. |
| The commitment | AES-GCM alone lets one ciphertext have two keys. |
| The tag is keyed, and reversible | No rival can test a guess, and a terminal can convert a stored request's tag to another key. |
| The entry replica checks the readers | Once a request is ordered, every member has stored it. A replica that is cut off may miss the activation, so it answers plaintext with `not_ready` once it knows any bank's keys. It may also miss a revocation, and then admits the revoked key. |
