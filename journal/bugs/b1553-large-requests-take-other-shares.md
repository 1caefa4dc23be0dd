# B1553: one bank's large transfers took the capacity of the others

**Found by** a model that tested the core on real processes and had not written it.

**Symptom.** On uplinks of 20 Mbit/s, one bank sent transfers of 120 kB to all four replicas. Another asked for 0.1 of 2.7 MB a second, and 78% of its transfers got `busy`.

**Causes.** The entry queue gave each bank its turns in requests, whatever their size. With turns in bytes, 41% were still refused: each large request held the lane for a while,
so the small bank's queue looked slow, and counted as overloaded.

**Fix.** A request counts one unit for each KiB or signature, and what exceeds a turn counts against the next ones. A bank is not refused in advance while an overloaded one gets over three times as much, for its weight.
That model's script then settled all 2,000.

**Cost.** Such a bank's requests can wait for the whole second before they are dropped.

## A flood through the SDK

In four runs the other bank still had 4 to 29% refused, and waited for up to 7.7 s. A model that had not written the first fix traced that in the simulator.

**Cause.** An idle lane's window held 0.2 s of an assumed rate, which is 7 MB with four members. When the flooding bank's terminals failed over, another bank's lane sealed 65 of their transfers within half a second.
Its uplink needed 7 s for those, and its own bank waited behind them.

**Fix.** That rate counts only for the time in which a batch should be certified. The rest of the window follows the certified rate, as before.
The other banks' longest wait fell from 7.1 to 2.5 s, and their typical one to 0.6 s. With another seed, two requests were refused after a bank's own burst of over a second of its share.

**Rejected.** A window by the links' rate: a real replica knows that rate only after its links have queued.

**Cost.** On short round trips an idle lane starts with about a fifth of its former window, and needs a few more round trips to follow a step of the load. That was not measured, and this fix ran only in the simulator.

**Tests.** `large_requests_get_no_more_bytes_than_another_banks_small_ones`, and `flood_of_large_requests_on_narrow_links_delays_no_other_bank`, in which 14 of 58 requests are refused or late without the second fix.
