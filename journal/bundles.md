# Bundles

Hubs and payment files send thousands of payments a second from one key, and each paid for its own signature, shard path, packet and place in the queues.
A prototype with 16 payments in a request executed 2.4 times as many. Its payments took their ids and digests from the bundle, only the first had a receipt, and the first payee got all remittances.
The product must keep every guarantee for each payment, and change no program.

## What a payment's digest is

A member that has only a shard must compute each payment's digest, since receipts are matched by it. The sizes below are counted from the formats, for 31 members, and not measured.

| Option | Bytes for each payment in a shard form, beside its fields and shard | Why not |
|---|---|---|
| The terminal states the digest | 32 | A faulty terminal and a faulty owner could state another payment's digest, and its payer would accept that receipt. |
| Only the signature is shared; each payment keeps its own path | 96 | The fewest changes, since a payment stays separable everywhere. But the path is the largest item left. |
| A new digest over a 16-byte hash of the remittance | 16 | A payer finds two remittances with one digest in 2^64 hashes. |
| The same with 32 bytes | 32 | No deployed payee could verify the remittance, and a single copy would need a new version too. |
| **The digest of version 3, from its salt and root** | 32 | Chosen |

So a payment is an ordinary request body. Execution, entries, receipts, feeds and both SDKs' verification did not change, and a client can fall back to single requests at any moment.
The price is one shard tree for each payment at the terminal and at the entry replica, which no member's shard uses.

## Where a bundle ends

A bundle is one `Request` up to the seal, and a batch lists each payment as a `CompactRequest`. Splitting it at the port would have needed no change to the mempool,
but the shard root covers all remittances, so a bundle that the queues tore apart could not be coded. Each payment is *extracted* once, when the bundle is decoded, with a salted path to the signature.
Party copies, caches, archives and audits then handle an ordinary request.

Three things that the first design had wrong, found by reading:

- **A proof of inconsistency needs the bundle's signature.** For a single request the receipt's digest covers the root. A payment's digest does not cover its bundle's, so any replica could frame a correct payer.
  Hence every form of a batch has the bundles' signatures, also a thin one.
- **The header must commit to each bundle's digest.** Otherwise a faulty owner could give the verifiers the signed root, and the thin members shards of another.
- **One shard record and one proof for each bundle**, not for each payment. With one for each, a fetch of 1,000 payments would have been 12 MB.

The entry queue and the forwarder name a request by what its terminal signed. By its first payment, they would have dropped a second bundle that starts with the same one.

## When the SDK bundles

`sign_request` returns bytes that a program may store or drop, so signing a group there could send a payment that nobody submitted. The SDK therefore bundles when it *sends*, below the retries.
It signs again only what its own process has created: otherwise a program that relays signed bytes would sign anything that names its key.

Taking only what is queued at a write gives bundles of one on an idle core. A fixed timer delays a lone payment. So requests wait only while 32 are in flight, and until they are a sixteenth of those, which is a sixteenth of the latency.

A token defers a signature only if it has signed within a second and not failed since, so a lone payment still gets the token's error. One that signs in 10 ms paid 2,627 rows of a file with about 100 signatures.
The first attempt retried a lost token until the requests expired, for 47 s; now the file stops at once.

A replica that would refuse one payment declines the bundle, since ordering it would store that payment's plaintext. Striking it out would need a hash of each payment's shard for each member.

## Measurements

In the simulator, without its CPU model, 7 replicas at a round trip of 50 ms saved 40,000 bundled payments a second at a p99 of 96 ms, and 100,000 at 305 ms. Bundles have not been measured on separate hosts.

A file of 100,000 rows with remittances of 900 bytes gained nothing, with the client and a local cluster on the same 3 cores: 12.0 and 10.5 s with 0.6.0's release build, and 11.7 and 12.5 s with a development build of this one.
Signing is gone from the client's profile. It still takes 86 µs for a row, of which the main thread, which reads and writes the files, has a third, and SHA-256 a fifth.

The fuzz target ran 426,601 inputs in 31 s from the golden vector, without a failure.

## What remains

- **Python with a token** still signs each payment, since its calls return signed requests. The gateway reports a token that fails at a bundle as a timeout.
- **The per-payment tree** could be skipped at the entry replica, since a wrong root only yields a proof. It is kept, so that a faulty payer alone cannot cause one.
- **The learner's and the quota's formulas** count a path and a signature for each payment, and so overestimate bundles. The simulator's CPU model does too.
- **Fixed-width rows.** Each payment still gets an `Arc`, and is encoded again for its digest, its compact digest and its leaf.
- **Party copies** carry about 200 bytes of path. One multiproof for each payee and bundle would share most of that.
- The independent checker reproduces the vectors of a bundle, but sends none and cannot verify the proof of an inconsistent one.
