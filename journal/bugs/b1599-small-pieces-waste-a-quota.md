# B1599: small pieces of a snapshot wasted a peer's quota

**Found by** `refusals_for_the_served_rate_do_not_restart_a_snapshot_fetch`, which had ended 2 s within its bound, and failed after a change of timing.

**Symptom.** Three peers with `served_bytes_per_s = 500000` together delivered 330 kB a second, and a wiped replica had no snapshot after 80 s.

**Cause.** A peer reads the whole chunk for each piece, and charges a part of that to its quota. The fetcher sized its pieces by the delivery rate alone, at 90 kB, which was less than that charge.

**Fix.** A peer that has answered `Busy` is asked for pieces of twice the size, while they are below a quarter of a page.

**Cost.** Such a piece takes a third of the timeout instead of a sixth.

**Test.** That one, unchanged.
