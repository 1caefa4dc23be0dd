# Votes on availability, and announcements

## The problem

Ten members that withheld their batches and sent no votes halved the load that 31 hosts saved, through 39 view changes in 40 s, while cores and links were idle.
A replica voted only with its own shard, even of a batch with 21 acks. A liar serves 11 correct members and its 9 colluders, so its batch looks healthy to every detector,
and ten correct members must each decode it. With the liars mute, every block needs all 21 correct votes, and so waited for the slowest of about 100 repairs.

Better detection cannot be the fix: ten victims of ten liars look exactly like ten liars that accuse ten correct owners.

## The design

1. **A vote needs availability.** 21 acks prove 11 correct holders, which is all that a commit ever proved. This needs no agreement, so it also applies under rules versions 5 and 6.
2. **Announcements** (rules version 7). Acks are not transferable, so liars that ack only to the leader restore the collapse. A member announces a batch with 21 acks or
   11 announcements, and 21 announcements certify it. Only certified tips start a censorship timer.
3. **Decoding is rate-limited unless a vote waits.** A lane whose batches stay uncertified therefore crawls, and no other lane does.
4. **Three levels of trust.** A leader proposes its own acks, available tips after late acks, and certified tips after late announcements.
5. **A budget for stalls.** Penalties follow a stall, so ten lanes could take turns. Above 0.5% of the time, all lanes need certification for 2 to 32 minutes.

| Option | Result |
|---|---|
| Certification by announcements for every proposal of a queueing or robust epoch | Not built. It adds a message delay exactly at the peak, without any fault. Hence the middle level of trust. |
| A digest for each announcement, to every peer | A prototype raised the ack traffic from 1.4 to 3.9 MB/s. |
| Only a position | Unsafe: a member may ack two forks, and messages are reordered. |
| One byte in each ack, for the distance to an announced ancestor | Not built. A liar can make the acks of ten correct members unresolvable at the others, and so hold back their announcements. |
| No announcement of a batch with all n acks | Not built. Liars choose who sees n acks, so the others would penalise correct lanes. |
| Tags: at once to the leader and to victims, and the highest of each lane to all every 50 ms | **Kept.** 3,780 bytes beside 22,244 of acks, which are unchanged: +17% (31 members, half a second to one peer, `stall_of_all_lanes_does_not_multiply_the_ack_traffic`). |
| The same, scheduled in the acks' queue | Twice the ack messages, since each announcement sent the waiting deliveries. Announcements now have their own deadline. |
| Prefix voting | Not built. It changes the safe-value rule of seven protocols. |
| A long penalty for each lane instead of the common budget | Not built. The first 20 stalls alone take about 3% of two minutes. |
| Inactive lanes only under `leaderless` | Not needed. Victims no longer vote late, so the inactive lanes are the mute members', and forwards should avoid those. |

## What the model showed

`crates/model/src/announcements.rs` visits 175,830 states at n = 4 with two repairs. It finds a counterexample for each of these:

- **An announcement must end with any repair, not only its sender's.** It rests on other members' acks. If one of those is repaired and a holder fails next, a stale announcement
  and one liar make f + 1 for a batch with one shard (9 steps). Each announcement therefore names a digest of all executed keys and incarnations, and a change discards them all.
- **Availability must not end all decoding.** Announcements are not stored. If one of exactly f + 1 announcers restarts, a replica may still hold the tip certified, and refuse every
  cut without it, while the others never learn that it is available (6 steps). So an available batch that stays pending for a second is decoded after all.
  A prototype without this, and without repetitions, stalled in one seed during a rejoin. That run was not traced, so the cause is inferred.

Forced cuts and early receipts needed no change: the slot model already permitted a vote on a quorum of acks, and now also checks that a receipt's cut is decodable.

## Measurements

Simulated at seven members, two of them liars, 200 transfers a second, 50 ms and `zyzzyva:coded`; the correct banks' p99 from 2.5 to 4.5 s after the onset, one seed:

| Mute members that also | p99, ms | Longest gap in the onset, ms |
|---|---|---|
| do nothing else | 122 | |
| withhold from their own or from shared victims | 122 | 33 |
| ack only to the leader | 123 | 562 |
| ack to nobody | 125 | 243 |
| drop forwards and report falsely; flood; sign no header | 122; 133; 143 | 50 |
| propose uncertified tips; send batches late; take turns; ack late | 181; 183; 187; 188 | 568; 69; 138; 81 |
| rotate their victims | 283 | 304 |
| ack only to a minority | 549 | 84 |

In the last row, requests at their home replicas took at most 125 ms. The others belong to terminals that hedged to a liar during the onset, and returned within 6 s.
With acks only to the leader, each of the seven protocols stayed within 3 ms of its control or below it. No attack got a correct member blamed.

**One machine.** 31 real replicas of 9ea3141b share 32 idle cores, with data on tmpfs, at a quarter of the rate. They use 24 to 25 of the cores. Phase `silent`, one run each and two of the control:

| Scenario | p50 | p99 | Correct banks' p99 | Liars' banks' p99 | Unsaved | View changes |
|---|---|---|---|---|---|---|
| `ten-mute` | 360; 291 | 750; 565 | 688; 528 | 770; 594 | 0 | 0 |
| `ten-silent` | 434 | 831 | 627 | 872 | 0 | 0 |
| `acks-to-leader` | 512 | 5,210 | 1,262 | 8,913 | 1,864 | 0 |

The target was 1.5 times the control. `ten-silent` meets it with 1.11 and 1.47. **`acks-to-leader` misses it,** with 1.8 and 2.4 even for the correct banks.

**31 hosts,** at the full rate. Phase `silent`, one run each. The mute control has 287 / 477 ms.

| Scenario | Build | p50 / p99 | Correct banks' p99 | Refused |
|---|---|---|---|---|
| `ten-silent` | abb8ffe0: without the budget for stalls | 387 / 1,081 | 1,098 | 0 |
| | bd6c99c6: with it | 557 / 5,341 | 1,516 | 9,969 |
| `acks-to-leader` | abb8ffe0 | 1,245 / infinite | infinite | 117,000 |
| | bd6c99c6 | 680 / 6,357 | 2,064 | 12,426 |

The second build also has the victims' new fetch and a penalty that lasted while its lane was late, so no gain or loss belongs to one change alone. In its `ten-silent`, p50 rose by about 100 ms from the
first onset, and stayed there after the repair. So that one onset seems to have used up the budget: ten lanes fail at slightly different times, and each counts as a stall. **Stalls within about a second should count as one.**
The refusals fall in 17 s of the phase and mostly hit the liars' banks; their cause is not traced. Under `acks-to-leader` the liars' lanes crawl by design, but the load does not leave them.

## Wrong guesses

- A penalty that lasted while its lane stayed late gained nothing in the simulator, and kept correct lanes forwarding after their verifiers were replaced. It was removed after the runs above; 9ea3141b has it.
- A victim first fetched without delay whenever its lane withheld. A proposal precedes the acks, so it asked other victims and liars, and waited for the timeout:
  p99 was 204 ms against 121 with mute members. It now fetches at once only when f + 1 acks name a correct holder.
- Late announcements first penalised a lane whatever its acks. With 15% loss and a bare quorum, correct lanes were penalised and forwarded their load, and the last requests took
  up to 2.2 s instead of 1.5. A lane is now excused if every responsive member has acked.
- The simulator's new check first rejected announcements of batches that nobody had logged. They are parents at executed positions, such as the start of an incarnation, for
  which a lagging replica counts the child's acks. Their positions have committed, so they are harmless.
- The first run of 31 real replicas on one machine, built without link-time optimisation and with data on its disk, was saturated without any fault (p99 1,892 ms at 15,000 a second), and so said nothing about the attacks.

## Tests that changed

| Test | Change |
|---|---|
| The simulator's check that a vote follows the sync of its tips | It ignored batches that were not logged at all, ancestors and proposals. It now requires each batch of each chain to be synced at the voter, or acked by a quorum, and the latter of every announcement. |
| `ack_that_a_liar_made_in_advance_ends_with_its_rejoin` | It still fails as expected (K25), but the new check reports it first. |
| `permitted_clocks_and_one_faulty_member_fail_no_leader` | It assumed that member 0 still leads after 1 s. It now isolates a member other than the actual leader. |
| `lane_whose_links_are_slow_is_dropped_and_still_ordered` | That lane was dropped only for two epochs after the start, since its links explain its delay. It now also sends its rounds late, and has a new name. |
| Three tests of one mempool, which denied a vote with a quorum of acks | They now give one ack fewer. `delayed_lane_waits_one_fetch_after_certification` gives one more. |

## What remains

- **Repair still downloads eleven shard forms, each with the compact form,** and a server drops what exceeds its quota. Answers should hold only the shard and its proof, refusals should be
  explicit, and what blocks execution should go first. The background repair took about 11 µs of each replica for each request of the cluster under attack (ten real replicas), and
  whether it keeps up at 60,000 a second is not measured.
- **A liar may rejoin once in each epoch,** which voids its acks and all announcements, so that the withheld batches in flight must be decoded. Old conclusions could stay valid until the
  member's first voting epoch, since it counts as faulty until then, while new ones form without it.
- **A liar's own terminals** leave its lane only through their hedges. An entry replica cannot be trusted to redirect them, so they need f + 1 reports from their standbys.
- **K20 and B1554 remain.** The first withheld optimistic tip can still fail a view.
- The late-shard reports and the learner's delayed lanes overlap with the budget for stalls, but rules versions 5 and 6 need them.
