# B238: a backlog of batches starves transfers, so a member never catches up

**Found by** a model that tested the core and had not written it.

**Symptom.** Three of four banks overloaded their uplinks of 10 Mbit/s. The fourth member was stopped for 5 s, and then fetched no block in 60 s. Release 0.3.0 does the same.

**Cause.** The minimum share of `Bulk` only raised its own limit. The uplink's pacer admitted it only above the level at which batches resume, so their backlog took every token.

**Fix.** Within a reserved rate, `Bulk` resumes before the batches. The rate is a tenth of the uplink. A tenth cannot outrun the cluster, so each link that has
bulk data and no batch also keeps the mean rate of the links with batches. A link's own limit stays strict, so a slow peer still gets its batches first.

**Cost.** While a transfer runs on a full uplink, batches lose that rate. A member that declines batches and downloads for ever gets its link's usual share and the tenth.
In the link simulation at 10 Mbit/s, the median delay of votes rose from 23 to 33 ms, and the 90th percentile from 47 to 51 ms.

**Still open.** On real processes the member came within 7 s of the others in 20 to 36 s. It was ready after 46 s and 62 s, and in a third run stayed 5 to 9 s behind until the load ended.
With a load about 20% above capacity, it was ready after 30 s in one run, and 17 s behind after 60 s in another.
By the code, it takes batches again when it is near, and then has only the tenth for the blocks whose batches it had declined. A larger reserve would let any download take a third
of a full uplink among four members. `download_of_a_peer_that_takes_batches_outruns_a_backlog_of_batches` is expected to fail.

**Tests.** `download_of_a_peer_that_declines_batches_outruns_a_backlog_of_batches` delivered 10 KB of bulk data beside 1.4 MB of batches without the fix, and
`bulk_data_gets_only_its_minimum_share_beside_a_backlog_on_its_own_link` none.

The same tester saw correct members accused of missing payloads after an overload, probably because the answers to spot checks starved. With the fix, that script passed 3 of 3 runs.
