# B500: real replicas stalled on thin uplinks

**Symptom.** 31 processes, `fixed:zyzzyva:coded`, a round trip of 50 ms and `bandwidth_mbit = 45`. At 1,000 transfers a second, which need under a quarter of those links,
nothing was saved for 5 to 15 s. The simulator did not show it.

**Causes.** Each replica's bytes by message class showed four, each of which hid the next. The uplink carries 5.6 MB a second.

| Cause | Fix | With the fixes up to this one, in single runs on a busy machine |
|---|---|---|
| After 250 ms of stall, every lane repeated 17 acks with digests to every peer: 3 MB/s | A refresh has a budget, and lanes take turns | Acks under 1 MB/s, but 12 to 14 view changes |
| Each stalled peer got up to 64 proposals and the `NewView` again while the first copies queued: 8 MB/s at the leader | 8 slots, or one while the links queue | Still 13 view changes |
| With about 45 open slots, a `NewView` and its cuts are about 6 MB (calculated). Ten views in a row timed out after 300 ms, since the back-off starts after f. | The timeouts allow for those bytes at the own uplink's rate | Not isolated |
| The leader queued those slots while its tick rose. A full uplink shows at most 100% of its capacity, so that took a dozen samples. | The tick follows the queue | See below |

An idle 32-core machine, three alternating runs, the first 5 s:

| | 833da7e5 | Fixed |
|---|---|---|
| Saved a second | 19; 938; 25 | 978; 982; 975 |
| p99, ms | 18,350; 2,802; 15,598 | 342; 483; 449 |
| View changes | 4; 0; 4 | 0; 0; 0 |

No view failed in those runs, so only its test exercises the longer timeout. A replica whose uplink is faster than the new leader's still allows too little.

**Tests.** `stall_of_all_lanes_does_not_multiply_the_ack_traffic`, `leader_whose_links_queue_resends_one_proposal_to_a_stalled_peer`,
`new_leader_on_a_thin_uplink_gets_the_time_to_send_its_forced_cuts`, `tick_follows_the_queue_of_an_uplink_that_control_traffic_fills`.
