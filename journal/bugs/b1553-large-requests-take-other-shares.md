# B1553: one bank's large transfers took the capacity of the others

**Found by** a model that tested the core on real processes and had not written it.

**Symptom.** On uplinks of 20 Mbit/s, one bank sent transfers of 120 kB to all four replicas. Another asked for 0.1 of 2.7 MB a second, and 78% of its transfers got `busy`.

**Causes.** The entry queue gave each bank its turns in requests, whatever their size. With turns in bytes, 41% were still refused: each large request held the lane for a while,
so the small bank's queue looked slow, and counted as overloaded.

**Fix.** A request counts one unit for each KiB or signature, and what exceeds a turn counts against the next ones. A bank is not refused in advance while an overloaded one gets over three times as much, for its weight.
The tester's script then settled all 2,000.

**Cost.** Such a bank's requests can wait for the whole second before they are dropped.

**Test.** `large_requests_get_no_more_bytes_than_another_banks_small_ones`.
