# B238: a backlog of batches starves transfers, so a member never catches up

**Found by** a model that tested the core and had not written it.

**Symptom.** Three of four banks overloaded their uplinks of 10 Mbit/s. The fourth member was stopped for 5 s, and then fetched no block in 60 s. Release 0.3.0 does the same.

**Cause.** The minimum share of `Bulk` only raised its own limit. The uplink's pacer admitted it only above the level at which batches resume, so their backlog took every token.

**A first fix** reserved a tenth of the uplink for `Bulk`, and the mean rate of a link for each peer that took no batches. On real processes the member came within 7 s of the others
in 20 to 36 s, but stayed 5 to 17 s behind in two of five runs. It takes batches again when it is near, and then had only the tenth.

**Fix.** Deficit round robin over the links, for batches and bulk data together. A link with bulk data has the weight 4/3. While batches queue for 100 ms on most links,
a link sends its bulk data first, since its peer cannot use later batches yet. The reserved pacer and its two resume levels are gone.

One limit on `Bulk` stays, for an uplink that is not full: beyond its fair share, it takes only 85% of the capacity. Fair queuing at the sender does not keep the path's queue short.
That limit first applied behind a backlog too. Its burst was smaller than a turn, so 1 of 30 links got 1.16 times the others' bytes instead of 1.33.

**Cost.** Ten of 30 peers that download for ever take a tenth from the others. On a full uplink, a peer's background download delays its own batches.

**Tests.** `download_of_a_peer_that_takes_batches_outruns_a_backlog_of_batches` was the expected failure. `endless_download_takes_only_its_weight_from_the_other_links` bounds the cost.
Both run the link code in virtual time. The run on real processes was not repeated.

The same model saw correct members accused of missing payloads after an overload, probably because the answers to spot checks starved. With the fix, that script passed 3 of 3 runs.
