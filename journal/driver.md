# The driver: threads, wakeups and signature groups

## Problem

With all 31 replicas on one 32-core machine at 60,000/s, each has 17 µs for a transfer. A signature costs 16 to 23 µs
alone and 4 to 9 µs in a group, and a wakeup costs several. One replica also receives about 15,000 peer messages a second,
and the largest bank has up to 15,000 connections.

## Choices

| Question | Choice | Rejected, by reasoning and not by measurement |
|---|---|---|
| Queue into the core | One lock over a queue for each peer. The core swaps whole queues, and gives each peer 300 µs in a turn. | One channel: a flooding peer would delay everybody's votes, and has no limit of its own. |
| Waking the core | After two close turns it sleeps out a turn interval, in which producers make no system call. The interval moves from 0.25 to 2 ms as machine utilisation goes from 50 to 90%. | Spinning: 31 replicas would use every core. A fixed pause: it delays a lone request at every hop. |
| Signature groups | No timer for batches. One worker takes all that queued during its previous group; another wakes only for a full group of 256 to 1,024. | A task for each batch on a general pool: groups of about 20, and a wakeup for each. |
| Invalid signatures | New connections, and senders of an invalid signature, have their own threads. | One pool: a single forgery makes a group fall back to single checks, at three to four times the cost. |
| Receipts | The core sends one message for a block. Each connection's task builds its own Merkle paths. | Building them on the core thread. |
| Idle connections | No idle timeout. At the limit, the oldest connection without an enrolled key is evicted. | A timeout: terminals may rightly be silent for minutes, and would all reconnect at the market's opening. |

## Measurements

All are from the 32-core development machine while compilers kept its load average between 28 and 65, with logs on tmpfs.

**Client port.** 4 replicas, 15,000 terminals, nearly all at one bank, 60,000/s, 2 ms emulated round trip, `fixed:pbft`,
one 8 s run: 480,347 saved, none refused, p99 132 ms. The entry replica used 4.05 cores. It had 203 MB resident with
14,900 idle connections, and 735 MB at the peak.

**Pacing and group size: inconclusive.** 10 replicas, 10,000/s, 20 ms, three alternating rounds, with the values fixed by
a temporary patch. The cells are replica CPU in µs for each request.

| Turn interval, group limit | Round 1 | Round 2 | Round 3 | Signature threads alone |
|---|---|---|---|---|
| none, 256 | 38 | 50 | 76 | 13, 13, 19 |
| 0.25 ms, 256 | 50 | 88 | 105 | 16, 20, 24 |
| 2 ms, 1,024 | 48 | 84 | 85 | 15, 20, 22 |
| 2 ms, one batch at a time | 47 | 77 | 83 | 16, 23, 25 |

I expected the first row to be the most expensive. It is the cheapest in every round, but it also ran first in each while
the background load fell from 65 to 32, and the same row varies by a factor of 2. A starved process batches by itself, and
the learner lengthens the block interval under CPU pressure. So these runs do not show that pacing gains anything; that
needs a machine that runs nothing else. Grouping across lanes saved 6 to 15% of the signature threads' time in each round,
at a mean group of about 18.

**A profile** of one replica in that setup: signature threads 35%, links 23%, core 17%, client port 16%, log 5%. The
switch between tasks alone was 14%.

**`wulan transfer`** took 57 to 63 ms against a local cluster, and `statement` 55 ms, which needs no consensus. I first
suspected Nagle's algorithm. `perf` showed aws-lc gathering CPU jitter entropy before its first handshake. Medians of 30
calls in three alternating rounds, development builds:

| Option | Before, ms | After, ms | Verdict |
|---|---|---|---|
| The ring provider for terminals | 62.5, 63.4, 57.2 | 15.9, 15.7, 13.4 | Reverted: it loses post-quantum key exchange for payment data |
| `AWS_LC_SYS_NO_JITTER_ENTROPY` in `.cargo/config.toml` | 66.0, 63.8, 62.6 | 19.5, 18.6, 13.8 | Chosen. `cargo install --git` ignores that file, which `client-interfaces.md` deals with. |

**`wulan audit`** read 3,379 blocks with 573,104 entries of 4 replicas in 0.63 s.

## Switches that are off

- `link_conditions_file` lets the lab change delay and loss without a command channel: it replaces a file, which the node
  polls every 20 ms. On a real network it could only do harm.
- `history_file` and `export_entries` give a checker a record that survives pruning and a wiped disk. The file grows
  without limit, by about 95 bytes for each request with entries.
