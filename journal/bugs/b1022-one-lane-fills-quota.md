# B1022: one lane filled the quota of all banks

- **Found by** a model that tested the core and had not written it.
- **Symptom.** A member whose lane had reached its limit lowered its heartbeat interval to 1 ms. After 44 s a quota of 20 MB was full, and all other banks got only `busy`.
- **Cause.** A lane may exceed its limit by 256 MiB and 256 KiB/s before it is closed, since a correct one has heartbeats and batches in flight. Those bytes lowered everyone's limit.
- **Fix.** Under rules version 6, a lane is charged only up to its limit. The rest still counts in `retained_bytes`, but lowers the others' limit to no less than a quarter.
- **Rejected.** When the excess lowered no limit at all, four correct lanes exceeded a quota of 2 MB by 15% in the simulator. A smaller allowance would close correct lanes, and still fills a quota in time. Capping each lane when the limit is read needs no new rules, but lets lanes that were once within their limits exceed the quota together.
- **Cost.** The excess comes on top of the quota, as it did before once the quota was full. Under rules version 5 the bug remains.
- **Test.** `excess_of_one_lane_leaves_the_others_their_quota_from_version_6`. Its twin for version 5 is expected to fail.

## The excess itself (partly fixed)

A model that had not written that fix found that its stated rate of 256 KiB/s was no bound. The block that closes a lane can hold its whole window, and so could one after each closure of 30 s: 3.2 MB/s with four members.

- **Fix.** A replica whose lane is over its limit now paces its headers and controls, under any rules and heartbeat interval. So under version 6 the permitted rate is 8 KiB/s plus 1 KiB/s for each bank,
  which also covers the exempt requests, and a closure lasts until that rate has made up for the excess.
- **Cost.** A control of such a lane can wait about a second. A violator's lane can stay closed for hours.
- **What remains, and why.** No rule can permit nothing. A correct lane above its limit must carry heartbeats, or ledger time stops and nothing expires, and attestations, or nothing is pruned. A faulty lane can carry the same.
  If a rule closed every lane, no block could reopen one. A new key also reopens a lane for one block, since a key counts as in use only once its lane has a batch.
- **Tests.** `faulty_lane_stores_no_more_than_a_correct_one_may_from_version_6` runs both versions. `lane_over_its_quota_keeps_to_the_excess_rate_at_any_heartbeat_interval` stored 755 kB in 10 s without the pacing, against a limit of 123 kB.
  `faulty_lane_stores_nothing_above_its_limit` is expected to fail. None of this ran on real processes.
