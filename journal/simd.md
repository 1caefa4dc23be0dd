# Rejected: our own vector kernels for signatures, hashes and shards

**This code is not in the product, and no published figure includes its gain.** Commit 4d202321 has it. Cryptography comes from well-kept libraries:
a bank could not run a verifier that nobody has audited, whatever it saves. The numbers show what a better library would gain.

## Problem

On one saturated machine, a transfer cost each replica 22.3 µs. Signatures took 6.2 of them, and another 1.0 on the core thread, for headers and votes. At 10,000/s that last part was 4.8 µs.
The libraries are built for large groups, but a tick has 40 to 300 signatures, and a certificate 11.

- The batch verifier decompressed every key again, and each of its eight lanes had its own buckets, which all had to be summed.
- Without AVX-512 it used `curve25519-dalek`, whose vectors hold the four coordinates of one point, so square roots and buckets gain nothing.
- A strict check, which receipts need, has no batch form. It cost 46 to 65 µs, eleven times for each block.
- The SHA-256 library hashed only messages of equal length in parallel, and Reed-Solomon took 198 calls for a remittance.

No other library offered more, so a crate `simd` tried our own code.

## Design

| Part | Method |
|---|---|
| Batch of signatures | Pippenger's method with one window in each of eight lanes. Points are sorted by digit, so the running sum stays in registers and each bucket costs one addition, not two. |
| Keys | A table of 8 MiB has the x of recent keys. The curve's equation confirms each entry before use, so the table needs no lock and cannot change a result. |
| Members' keys | 72 KiB of multiples for each replace all doublings. The check has no cofactor, so it serves the strict rule. If it fails, ZIP-215 decides as before. |
| Field | One generic implementation, with backends for AVX-512 IFMA, AVX2 and 64-bit registers. Two types, `Term` and `Factor`, admit no formula that overflows a limb. |
| SHA-256 | 16 lanes with a mask for messages that end early, and two interleaved messages with the SHA extensions |
| Reed-Solomon | One call for the whole matrix, with GFNI or AVX2 |

Other processors, and groups of under 3 or 8 signatures, use the libraries. The tests compare every backend with integer arithmetic at the limits of the limbs, with `curve25519-dalek`,
and with `ed25519-zebra` on all 196 small-order cases of ZIP-215. **No cryptographer has audited this code.**

## Result

Microseconds for each signature, on a busy Xeon of model 207 (`cargo run --release -p wulan-types --example signature_benchmark`, one run):

| Group size | 16 | 64 | 256 | 1,024 |
|---|---|---|---|---|
| The library, with IFMA | 10.6 | 9.6 | 7.9 | 5.5 |
| Ours, with IFMA | 10.1 | 6.3 | 4.9 | 4.0 |
| Ours, with AVX2 | 26.1 | 17.1 | 13.2 | 11.7 |

Eleven strict checks take 5.5 µs each, against 46. In a saturated cluster of 31, the verifier threads fell from 6.2 to 2.8 µs for each transfer and replica, and the core thread from 5.1 to 3.6.
Those are single runs, at 23,000/s and 30,000/s.

## What failed

The last 240 doublings of a batch depend on each other. In eight equal AVX2 lanes they took about 300 µs, so they now use 64-bit registers.
