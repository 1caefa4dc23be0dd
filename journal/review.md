# Review of the protocols, the switch and the lanes

A model that had written none of the code read `consensus`, `mempool` and `replica` in full, and asked what f colluding
members could do. Each finding has a test that fails without its fix, except where stated. Costs marked *computed* come from
the rate limits and about 50 µs for a single signature check.

## Findings

| | Attack | Effect | Fix |
|---|---|---|---|
| 1 | The liars let one correct replica commit a slot, and complete a block certificate with its signature. They report that checkpoint to every new leader and serve the block to nobody. | **Permanent stall** in all five stable-leader protocols: no view proposed the slots below the checkpoint. | A report counts only if the leader, or f + 1 reports, reach its checkpoint. |
| 2 | One correct replica holds a committed batch, and the others' fetches are late by 3 s. | **Permanent stall:** it evicted the batch, and catch-up serves only certified blocks. | Batches stay until their block is certified. The simulator found this at the same time, and its fix was kept. |
| 3 | A lane sends an invalid batch and a valid child. A rival fork executes on the replica's own unsynced vote, so the child is acked. A crash then undoes the block. | That ack and f others vouch for the invalid parent: **a forged transfer could execute.** Reasoned, and tested at the mempool only. | The child is written again, so its ack follows the block's sync. |
| 4 | A liar sends proposals for ever higher views that it would lead. | 2,560 checks a second for each liar, or 22 times as many signatures under HotStuff-2: more than the core thread (computed). Prime flooded them, which used up the correct forwarders' budgets, so **their view change reports were dropped.** | Such proposals are dropped unverified. Every one that is verified is stored, which bounds the work without a budget. |
| 5 | Lanes carry evidence or rejoins with bad signatures. | 20,000 checks a second on every core thread, and again on replay (computed). | After one, a lane's evidence and rejoins are ignored until the next decision. Carriers verify a rejoin first. |
| 6 | Requests carry 1,300 approvals each. | 11 times a lane's limit of signature checks (computed). | Every signature counts against the request rate. |
| 7 | Servers return one valid item just before each timeout. | With 2 of 7, a replica had not caught up when the load ended 4 s later. | A peer four times slower than the median is asked last: 2.4 s. |
| 8 | A server offers an old certified snapshot that nobody keeps. | Blocks were not downloaded for 6 s, repeatably. | After 3 s the download resumes, and a newer snapshot may replace the fetch: 3.1 s. |
| 9 | A batch claims 90,000 control records. | 1 MB of input allocated 48 MB before the count was checked. | The count is checked first. |
| 10 | A peer shows a vote from before a completed rejoin. | A second, needless rejoin. No test of its own. | Votes below the first voting epoch are ignored. |

Finding 1 later got a second defence: a replica that is stalled below a checkpoint learns the cuts from its ancestors' headers.

Wrong turns:

- The first test of finding 1 passed without the fix. The test cluster let any replica catch up to any checkpoint, whether or not
  a correct one held it. It now serves only what a correct replica holds.
- For finding 7, giving each peer an equal share of time was rejected on paper: the liars would still hold the oldest block's batches
  most of the time. Preferring the fastest peer lets a near liar take every request and answer one item of each.
- The first fix of finding 8 shared one back-off between chunks and inquiries. The correct peers, having refused the old chunks,
  were then not asked for their newer snapshot. The two are now separate.

## Known weak points, judged and left

| Point | Judgement |
|---|---|
| A view request is never withdrawn | One timeout of a correct replica gives the liars one view change, in that epoch only. They cannot repeat it without another timeout. |
| HotStuff-2 has no censorship timer | A quorum leads in turn, so two correct leaders are adjacent, and the first one's block commits. Epochs too short for a full turn are covered by the refusal of cuts that omit an overdue tip. Empty cuts pass that check, but do not advance ledger time. |
| Two HotStuff-2 blocks of one view at different depths are no evidence | Each replica votes once in a view, so it is safe. Those that see both skip the leader for the epoch. It is not barred. |
| An undecodable consensus record panics | The record is the replica's own, and checksummed. To skip it would forget a promise, so stopping is right. |
| `get_newest_header` may be unverified | Only the lane's owner can put an unverified header there, and the asker verifies the answer. |
| An early vote starts a slot's timer | A liar can make SBFT and CheapBFT fall back to all-to-all voting for an epoch. That costs messages only. |
| Liars can answer a catch-up just under the slowness limit | They then take their share of requests at four times the usual delay. Measured only at n = 7. |
| A rollback between two votes of one view | The handshake shows only a signer's highest vote and batch, so it can miss a rollback shorter than one heartbeat. That counts among the f faults. |

## Checked and found sound

- **Safe-value rule:** the threshold (reports − f) holds for any n; the lock wins ties; votes match across views; a false lock that
  is not selected changes nothing; the plan's length is bounded by `block_count`.
- **Durability:** every vote, lock and view has its record before its message. The review also accepted that a replica
  executes on its own unsynced vote, since its header signature follows that vote in the log, and closed only the leak of
  finding 3. A later sweep failed on this (seed 40,772 at n = 4), and execution now waits for that sync.
- **Bans:** no correct replica forwards anything that it has not verified, so none can be banned.
- **HotStuff-2:** increasing vote views, the lock across restarts, the consecutive-view commit, and depth bound to the parent.
- **Prime:** both order statistics lie between correct values. **SBFT and CheapBFT** change only routing. **Zyzzyva** signs nothing speculative.
- **The switch:** the last block is a function of the executed prefix; an early closing cut has no effect; an alarm needs a majority or a
  leader's own signatures; old instances live until their last certificate.
- **Availability:** a voter's prefix never runs ahead of an undecided slot, so a tip that does not advance for it does not advance when the
  cut executes. A relayed batch needs a valid header or f + 1 acks.
- **Rejoin:** a record cannot be replayed across incarnations, and a liar cannot make an intact replica rejoin.
- **"Never executed":** it needs an unbroken stored run from before the validity window to after it, and f + 1 signers.

## Fuzzing

libFuzzer, 75 s for each target on one busy core, with debug assertions and no sanitizer, from the simulator's samples
(`link_packets` from nothing). No panic, timeout or allocation above the limit (8 MB; 24 MB for the link).

| Target | Inputs | Edges covered |
|---|---|---|
| `peer_message` | 6,478,554 | 2,178 |
| `client_message` | 25,986,563 | 384 |
| `server_message` | 26,009,463 | 580 |
| `link_packets` | 2,186,430 | 454 |
| `ledger_chunk` | 2,133,423 | 577 |

The chain state in chunk 0 is not fuzzed: it is decoded only after its digest matches a certified manifest.
