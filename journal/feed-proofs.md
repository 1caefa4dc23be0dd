# Feeds that prove their completeness

**Problem.** No header committed to a bank's rows. Each page needed f + 1 replicas, and so a round trip between banks. For pruned blocks the client trusted the own archive, after a comparison
with the others that took disputes, leaf proofs and two more queries, and that still let it omit rows (B20, B189, B248). Its last commit is f09f054.

**Design.** `summary_digest` now covers a running hash of each bank, a Merkle tree of all earlier headers, and the watermark. [Wire format](../docs/wire-format.md#commitments) has the hashes.

## Choices

The alternatives were reasoned about, not built.

- **The head contains the position after the last row.** The first idea was a page between two certified hashes. That needs the block before the start, which may be pruned, or a hash in the cursor.
  A head that ends before the start shows that nothing lies between, so a page has one certificate, and a cursor stays `HEIGHT:INDEX`.
- **Rows are hashed in groups of 64.** One hash of a block's rows makes a page that starts inside a block carry 36 bytes for every other row, without bound. A link or a Merkle node for each row costs two
  compressions instead of 0.6.
- **A block stores the heads that it replaced.** Otherwise a page would read the previous block, or hash the whole of its last one. A block of 31 active banks grows by 3 KB, and an empty one by half that.
- **Group digests depend on no earlier block.** Speculation computes them, and only the commit extends the heads. So a rollback has nothing to undo.
- **Each block stores the peaks of the header tree.** A stored tree would have to outlive pruning and be repaired. Any right sibling follows from one later block, so a proof reads at most log n blocks, none below its own.
  The price: a block near a lost range may have no proof. Its pages then fall back to f + 1 replicas.
- **Leaves and positions are salted.** Bare sibling leaves would show when a neighbouring bank is active, and the positions of a block without batches could be guessed.
- **The watermark rises before the header is made.** If it rose afterwards, an idle ledger's last header could name a block that is already pruned.
- **A block of the last second needs no confirmation.** Asking f + 1 replicas for each page would put the round trip back. A faulty source can thus keep a reader one second behind, plus the lag of the reader's clock.

A statement's export now reads these pages, or agreed ones, instead of one signer's unverified rows. It no longer restarts, so the timeouts for each signer are gone.

## Numbers

On a shared AMD EPYC with 32 cores, at load averages of 40 to 90, so wall times are poor. `cargo run --release -p wulan-types --example feed_benchmark`, with 31 banks and 3,000 transfers a block:

| Work | Time |
|---|---|
| Running hashes, for each transfer | 78 to 109 ns |
| Heads, peaks and summary, for each block | about 20 µs |
| Building and encoding a page, for each row of 99 bytes | 0.6 µs, in one run |
| Decoding and verifying it, for each row | 0.4 µs, in the same run |

The estimate for the first was 50 ns. Hashing all groups through the multi-buffer queue gave 76 to 106 ns in alternating runs, and was reverted.

Four real processes of the test build, `coded`, with references; CPU time for each row:

| `wulan feed` | Own replica | Reader | Rows a second with the other banks 200 ms away, under `full` |
|---|---|---|---|
| `--without-receipts` | 2.4 µs | 4.4 µs | 107,000 |
| `--compact` | 16 to 19 µs | 27 to 28 µs | 21,000 |
| With receipts | 32 µs | 60 µs | 8,500 |

An earlier measurement of f09f054, also on a busy machine, gave 4,700 rows a second without receipts and 3,500 with them. So the proof is cheap, and remittances are now the cost. By the code, the replica decodes every batch of a block
to find them, and the reader encodes each into shards again to check its digest.

## Without commitments

These arguments concern keys with an account range, and blocks before rules version 5.

**B20.** The omission is fixed: no single page counts. What remains is that such a reader cannot use blocks that at most f replicas serve, and no protocol can change that.
Take two ledgers that differ only in one entry of a pruned block. In A it credits the reader's account. In B it is another bank's rejected transfer, and the holders are correct. The reader may see neither foreign entries nor
its bank's other rows, so all that it gets of that entry in B is a hash, and nothing certified says whose entry a hash is. In A, faulty holders send the credit's hash in its place, and all other replicas say `too_old` in both.
A reader that accepts the empty page in B accepts it in A. Balances do not help, since an omitted debit can cancel the credit. The argument excludes zero-knowledge proofs about SHA-256, and a running hash for each account, which old blocks lack anyway.
`rebuild-statement` escapes it by reading whole blocks. For new blocks the case needs a quorum's waiver of archives, since otherwise f + 1 correct archives exist.

**B153.** Let block h + 1 be lost everywhere, let at most f members store block h, and let f + 1 keys of its committee be retired. An attacker with those keys can certify another block h with the same parent.
The only later value that depends on header h is header h + 1, of which only a digest survives. So a run with correct holders of the true block and one with faulty holders of the forgery look alike to the member that fetches, and it
must refuse both. That covers the first part of the known issue. Its second part, that a faulty member can divert the search for provable blocks, is a weakness of the search and not impossible to fix.

Within the fault bound, neither premise holds for a new block above the watermark: every correct member stores it. The repair loop therefore still relies on children and on f + 1 equal headers, and fetches no block proofs.

## Review of both arguments

A model that had written neither checked them against the formats and the code. It ran nothing for this.

**B20 holds, with two corrections.** The two ledgers must differ in two entries, a credit and an equal debit by another key, since otherwise a balance or the bank's net position tells them apart.
And leaves are unsalted, so the entries must be ones that the reader cannot guess. One such pair suffices. For old blocks this is an impossibility. For a key with an account range on new blocks it follows
from the choice of one running hash for each bank. There, f false attestations leave exactly f + 1 correct archives, so the outage of one suspends such a reader too.

**B153 holds only for part of the known issue.** The argument is sound where at most f members with current keys vouch for block h, as its holders or as its signers. It needs no f + 1 retired keys: one, beside f faulty signers, suffices.
It assumes that no copy of header h or h + 1 survives in a verified return or key change, and that h is not the last old block, which is the first leaf of `history_root`.

It does not cover a block whose holders and current signers number f + 1 only together. At n = 4, let member 2 alone send a block that member 0 and a retired key have signed. One of members 0 and 2 is correct, so the block is true.
`store_blocks` refuses it, because it compares the senders and the signers with f + 1 separately. That part is open, like the diverted search, and counting their union would fix it. No test has this case:
the only source in `blocks_below_a_gap_that_a_retired_key_signs_are_not_stored_and_count_as_one_fault` is also the current signer.
