# Formats of coded replication

**Problem.** In the first [design](coded-replication.md), a request did not carry the root of its shards. Whoever decoded a full form had to encode it again, at an
estimated 14 µs: 13 holders under `partial`, and all 31 members under `full`. A whole replica cost 8 µs a request. [Wire format](../docs/wire-format.md#version-3) has the result.

## Decisions

| Decision | Gain | Cost |
|---|---|---|
| The request carries its root, and only admission checks it. | Decoding a full form builds no tree. | 17 bytes. A faulty owner can put a wrong root into any batch. That request stays whole in shard forms, and is its own proof. |
| Admission keeps the tree for the batch's shard forms. | The owner encodes once: 4.3 µs instead of 9.4. | About 5 KB for each queued 1 KB request, up to 128 MiB in all. A forwarded request drops its tree. |
| A shard record has a 16-byte digest of the id and the remittance, not 32 bytes. It is also the tree's salt. | 16 bytes | See below |
| A node is one SHA-256 block, and a leaf of up to 97 bytes is two. A batch's paths are hashed level by level, 16 at a time. | 0.7 µs for a shard record, against 1.4 in a batch of 4, where the header weighs more too | Needs AVX-512 and 7 records |
| Packing is a marker after the header, not a signed field. | Every digest is as before, and stored batches convert to packed forms. | A batch has several encodings, so it is compared by id and form. |

Two remittances under one signature need a collision of the salt and, under that salt, of the root. Each salt collision costs 2^64 and then matches the root
with probability 2^−128, so the cheapest attack that we see costs 2^128. That is an argument, not a proof. A terminal can still collide one node with 2^64 work,
and make both a remittance and a true proof exist. A proof against a correct terminal needs a second preimage of a node or of the salt.

The first salt was half of the remittance's digest, and the argument missed a case. A whole record only states its root, so any other bytes with the same salt
give the signed digest, and are a proof. A payee that supplies the remittance could prepare such a pair with 2^64 work, and anyone could attack N requests
with 2^128 / N. Only transfers with a reference were safe, by their 32-byte digest. The salt now covers the request id, for two more SHA-256 blocks in each
whole or referenced record. The costs below precede that.

## The field arithmetic

Microseconds for 22 parity shards from 9, best of 300, on one AMD EPYC core of a heavily loaded machine:

| Library | 95-byte shards | Padded to 96 | Padded to 128 | |
|---|---|---|---|---|
| `rustfs-erasure-codec` | 2.73 | 2.76 | 0.73 | Chosen: it selects its instructions at run time. |
| `reed-solomon-erasure` with its C code | 3.68 | 0.91 | 0.96 | Compiles for Haswell only |
| `fec-rs` | 2.71 | 1.49 | 0.99 | |
| `reed-solomon-simd` | | 0.66 | | GF(2^16) in a Cantor basis is hard to write again, and its [decoder is slow](erasure-coding.md). |
| Nibble tables in safe Rust | | 1.37 | | |

## Costs

`cargo bench -p wulan-types`, twice, on the same loaded machine, with the system allocator. n = 31, 854-byte remittances, 16 requests in a batch, no Ed25519.

| Role | µs for each request |
|---|---|
| Terminal | 6.9 to 8.7 |
| Admission, at the entry and after a forward | 6.9 to 8.6 |
| Owner: seal, and 31 shard forms | 4.7 to 5.9 |
| Decode a shard form | 0.68 to 0.78 |
| Decode a full form | 0.70 to 0.81 |
| Decode a compact form | 0.21 to 0.24 |
| Recover from 9 parity shards | 5.3 to 7.4 |

A record has 310 bytes in a shard form, 990 in a full form and 87 in a compact one, with a nonce and a terminal that does not repeat. The design had 329, 976 and 88.

The guess for a tree was 2 µs, and it is not met. A profile of the whole benchmark has 32% in SHA-256 and 10% in the field arithmetic; the rest is spread
over copies, allocation and page faults. Signing and admission hash the remittance twice, and each of the 198 multiplications is a call. Encoding the requests of one
verification group together would fill the vectors at the top of the tree too. It was not tried, because one or two replicas in 31 pay this cost.
