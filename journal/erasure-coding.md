# Erasure coding on the links

## Problem

At 2% loss a quarter of all 20 KB batch copies lose a packet, and each then waits a round trip. A replica receives
3,000 batches a second, so at 5% loss it decodes about 1,500 a second.

## The code

The plan was to call `reed-solomon-simd`. Its decoder has a large fixed cost, and its parity shards depend on the
parity count, which differs between the links of one broadcast. A Cauchy code on the same library's field
kernels has neither problem. Microseconds for 1,408-byte shards, best of 300, on one AMD EPYC core:

| Data + parity, missing | Library encode | Library decode | Cauchy encode | Cauchy decode |
|---|---|---|---|---|
| 15 + 4, 1 | 2.5 | 222 | 6.5 | 1.9 |
| 15 + 6, 2 | 4.0 | 224 | 9.9 | 3.4 |
| 36 + 8, 2 | 6.8 | 232 | 34 | 8.0 |
| 143 + 18, 7 | 39 | 369 | 312 | 125 |

The library's decoder would cost each replica a third of a core. Cauchy encoding is slower, but happens once for 30
recipients. It is quadratic, so messages above 512 shards get no parity, and decoding is charged to the sender's rate limit.

## How much

Each link sends the fewest parity shards that bring the expected wait for a retransmission below 20 µs, from its measured
loss and round trip. Small messages are repeated by the same rule, with 100 µs, because quorums hide a late vote.
While they are repeated, their packets are spaced by a fortieth of the round trip, which pays for the copies.

Virtual time, 30 links, 60 MB/s of batches and 400 votes a second, 10 s. Delay p99 / p99.9 in ms above the path's own,
including 5% jitter:

| Link | Votes, plain | Votes, repeated | Batches, plain | Batches, coded | MB/s sent |
|---|---|---|---|---|---|
| 5 ms, 2% | 12 / 12 | 0.3 / 12 | 12 / 17 | 0.3 / 7 | 68 to 81 |
| 50 ms, 2% | 69 / 78 | 1.3 / 1.3 | 78 / 128 | 1.3 / 1.3 | 68 to 85 |
| 200 ms, 2% | 225 / 239 | 7.5 / 7.5 | 235 / 448 | 5 / 5 | 68 to 87 |
| 200 ms, 5% | 234 / 449 | 7.5 / 7.5 | 447 / 663 | 5 / 5 | 70 to 98 |

`transport.md` confirms the third row with loss applied by a real network.

## Weaknesses

- Parity is coarse with large packets: 6 shards of 8,900 bytes get 50% at 2% loss. Near a host's capacity that is worse than
  no parity (`transport.md`). Smaller shards on lossy links were not tried.
- A link learns of new loss one round trip late. Until then its messages wait for retransmissions.
- Runs of more than three lost packets are left out of the estimate, since parity sent in the same burst cannot repair them.

## Parity over packets

Partial replication made most batches two or three packets long, so parity for each message cost up to 100%, and every vote was sent
three times. Shards also kept votes and acks out of a batch's packets. Parity now covers a sliding window of 32 packets of the link,
whatever they hold. One mechanism replaced shards, copies, and the re-encoding after a fall of the MTU.

The price is that links no longer share an encoding. Coding takes 14% of the link thread at 5% loss, mostly to read cold sources.

Virtual time as above, 60 MB/s of batches. Batch delay p99 / p99.9 in ms above the path's own, and MB/s sent:

| Link | For each message | Sliding window |
|---|---|---|
| 200 ms, 2% | 5 / 5; 87 | 7 / 12; 80 |
| 200 ms, 5% | 5 / 5; 98 | 11 / 15; 85 |

On 31 hosts at 33 MB/s, 200 ms and 5% loss it sent 22% fewer packets and 12% fewer bytes, for 0.72 cores against 0.66. The batch p99 was 44 ms
against 19, and 20 with a second thread (one run each). On 7 hosts at 62 MB/s, where the old code saturated the hosts,
retransmissions fell from about 3,400 to 3 a second.

What went wrong first:

- Parity is as long as the longest source. With 8,900-byte packets it cost 64% at 2% loss, because votes counted as sources. Sources are
  now only as long as the link's rate justifies, and leave the window once they have had their share: 40%.
- A link with a backlog sends no parity. At 5 ms, a vote that waited for a shared packet counted as a backlog, and the p99 was 22 ms instead of 5.

### The first round trip of loss

With `preventive_redundancy`, a long link always sends one parity packet for eight. In virtual time, the batch p99 of the first 2 s of 2% loss
fell from 215 to 8 ms above the path's own, for 15% more bytes before the loss.

### Rare loss

At 0.1% loss the rule asks for 4% of parity, but links sent 13%. Every source got a parity packet within 10 numbers and 5 ms, as three trailing
ones need, although one sufficed. Virtual time, 30 links, 1,450-byte packets, 50 ms, and the bytes of 150,000 coded requests a second. Each row adds to the one above.

| Packets a second | Full | Short | Parity | All | Sends | Batch p99 / p99.9, ms |
|---|---|---|---|---|---|---|
| Before | 39,000 | 7,150 | 6,019 | 52,169 | 7,252 | 31 / 36 |
| The trailing packets share the window | 39,001 | 7,127 | 2,266 | 48,394 | 7,261 | 31 / 43 |
| GF(2^8), whose symbols need not be multiples of 64 bytes | 37,501 | 7,171 | 2,102 | 46,774 | 7,339 | 31 / 43 |
| Short packets keep an eighth of their budget, not a fifth | 37,530 | 5,405 | 2,014 | 44,949 | 5,637 | 31 / 45 |

For 250,000 requests the sum falls from 82,420 to 73,366, but the p99.9 rises from 49 to 86 ms: two losses in one window now need a retransmission.
Nothing changes at 2% loss. The smaller field is that of the remittances' code, so one library went.
