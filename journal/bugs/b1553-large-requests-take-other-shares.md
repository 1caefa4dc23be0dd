# B1553: one bank's large transfers took the capacity of the others (partly fixed)

**Found by** a model that tested the core on real processes and had not written it.

**Symptom.** On uplinks of 20 Mbit/s, one bank sent transfers of 120 kB to all four replicas. Another asked for 0.1 of 2.7 MB a second, and 78% of its transfers got `busy`.

**Causes.** The entry queue gave each bank its turns in requests, whatever their size. With turns in bytes, 41% were still refused: each large request held the lane for a while,
so the small bank's queue looked slow, and counted as overloaded.

**Fix.** A request counts one unit for each KiB or signature, and what exceeds a turn counts against the next ones. A bank is not refused in advance while an overloaded one gets over three times as much, for its weight.
That model's script then settled all 2,000.

**Cost.** Such a bank's requests can wait for the whole second before they are dropped.

**What remains.** If the flood comes through the SDK, its home replica's links stay full, that replica falls behind, and views fail. In four runs the other bank had 4 to 29% refused, and waited for up to 7.7 s. That is not traced further.

**Tests.** `large_requests_get_no_more_bytes_than_another_banks_small_ones`. `flood_of_large_requests_on_narrow_links_delays_no_other_bank` is expected to fail.
