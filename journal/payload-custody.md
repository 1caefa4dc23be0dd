# Custody of partially replicated payloads

## Problem

When a partially replicated batch commits, only one correct member is sure to have its payload, and under a faulty owner that
member may not be a holder. The payload has to reach f + 3 members, survive wipes in turn, and reach its payee, without
using the bandwidth that partial replication saved.

## Recording who holds what

| Option | Verdict |
|---|---|
| Order each batch's full acks | 3,000 records a second, and a faulty owner would not submit them |
| Derive holders from the batch's digest | The owner could not prefer near or responsive verifiers |
| The header names the holders, and each member acknowledges one height a second | Chosen. A holder that got no payload pulls it, so the owner has no part in it. |

A replacement adds a substitute and releases nobody. So accusations need no proof: f + 1 of them cost copies, never a copy.
It also keeps the state at a few numbers for each member, with no history of assignments.

A crashed member is replaced only above its last ack. Replacing its whole share would copy 13/31 of the history for every
restart, and it counts among the f faults anyway. In the simulator, ten crashes among 31 caused as much repair as 0.2 s of
batches, and f + 3 acks were back after 5 s.

## Delivery to the payee

A push by the owner would need a pull for losses anyway, so there is only the pull. It shares one fetcher with repair, spot
checks and queries. That fetcher uses catch-up's request table, peer selector and server quota, but is not the block downloader,
whose unit is a block that any peer can supply. The entry replica keeps its own terminals' requests, which halves the delivery.

On 31 six-core hosts, the job threads, which do this work, took 0.05 cores at 60,000/s and 0.07 at 150,000/s. In the simulator's
model of those hosts, p99 at 60,000/s was 239 ms with and without background fetches. In an overloaded burst it was 4.8 s with
them and 4.1 s without, in one run each.

## Disk

Blocks repeated about 94 bytes of each request. Rebuilding all entries from the batches would save 42 bytes more than we do, but
every statement would then read and hash the remittances of 13/31 of a block. So only compact batches are referenced, which saves
about 54 bytes (computed): the measured 605 would be 659.

Late payloads go to one append-only file for each bucket. In the log they would delay the syncs of votes, and pin old heights to new
segments. The same file moves to the archive, so no archive file is rewritten for them.

Erasure coding was not built. With 18 of 31 fragments we compute about 260 bytes: 100 for entries, 52 for the fragment, 66 for
the payer and the payee, and the rest as now. But the log is the history, so dropping full copies means rewriting every segment, and
fragments need a commitment of their own, since a faulty owner's would prove nothing.

## Wrong guesses

- **Overdue by the clock.** On a starved machine every ack was late, and substitutes added to the load. A member must now trail the median.
- **Rounds of 16 MB.** At the reduced rate one lasts 6 s, and newer blocks leave the holders' memory meanwhile. Scans were charged
  at that rate too, and covered 15 blocks a second. A round is now half a second of the current rate.
- **Yielding to the latest sample.** A rebuild's own burst looked like load, so it ran at an eighth of its rate in an idle cluster,
  and had not ended after 60 s. With half of the last 16 samples it ended after 35 s.
- **The history fill was fast enough.** It stored one block in each job. A sweep with jobs of 100 ms showed a wiped member
  still faulty after 60 s. One job now stores every complete block.
- **The own ack in the snapshot describes this disk.** A wiped member restarts from a fetched snapshot that predates the wipe. One
  seed in 77,000 then acknowledged a share that it had not finished fetching. An ack that the log later lowers is now checked again.
- **Replaced members as substitutes.** Ten members that restart together would copy each other's shares seconds before all
  are reinstated. A replaced member now postpones that duty.
- **Repair can start at execution.** A review lost a saved payload at n = 13 with never more than four faults. Three faulty members
  showed a batch in full to two correct ones, and used those acks to make two more ack its compact form. They kept it uncertified until
  both holders had been wiped in turn, and then released it. Fetching every batch that stays uncertified would add load in a
  stall, so the fetch starts only at a rejoin. It costs nothing otherwise.
- **A rejoin voids all earlier acks.** Seed 22,568 at n = 7 put a wiped member's last pending ack into the block of its rejoin, in a
  later lane. The member then counted as healthy, and after a restart believed the ack itself. An ack now counts only in its own incarnation.
- **The guarantee lasts until f + 1 members prune.** Ten that prune and three faulty holders suffice. The manual now counts a pruned
  copy as a fault. Substitutes for pruned copies would copy blocks just before their own retention ends.

## Known weaknesses

- A faulty substitute that never acknowledges holds `replicated_height` back while any member is replaced. The status names it, and
  it no longer keeps the cluster from idling. A deadline would also catch correct members that have hours of history to copy.
- Substitute copies are never deleted. Ten faulty members can thereby raise a correct member's share from 13/31 to 13/21.
- With ten members down and the rest saturated, substitutes yield: in the simulator they finished only after the burst.
- Faults must not move faster than repair: about a second after a faulty owner's batch, and a whole rebuild after a wipe.
