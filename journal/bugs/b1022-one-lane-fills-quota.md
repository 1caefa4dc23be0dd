# B1022: one lane filled the quota of all banks

- **Found by** a model that tested the core and had not written it.
- **Symptom.** A member whose lane had reached its limit lowered its heartbeat interval to 1 ms. After 44 s a quota of 20 MB was full, and all other banks got only `busy`.
- **Cause.** A lane may exceed its limit by 256 MiB and 256 KiB/s before it is closed, since a correct one has heartbeats and batches in flight. Those bytes lowered everyone's limit.
- **Fix.** Under rules version 6, a lane is charged only up to its limit. The rest still counts in `retained_bytes`, but lowers the others' limit to no less than a quarter.
- **Rejected.** When the excess lowered no limit at all, four correct lanes exceeded a quota of 2 MB by 15% in the simulator. A smaller allowance would close correct lanes, and still fills a quota in time. Capping each lane when the limit is read needs no new rules, but lets lanes that were once within their limits exceed the quota together.
- **Cost.** The excess comes on top of the quota, as it did before once the quota was full. Under rules version 5 the bug remains.
- **Test.** `excess_of_one_lane_leaves_the_others_their_quota_from_version_6`.
