# B884: one member's abandoned reads disabled all correct archives

**Found by** a model that tested recovery from faulty sources and had not written it.

**Symptom.** Requests for 4 MiB that were closed at once gave each archive 1,025 threads, and blocked other members' restores for nine times as long as the flood.

**Cause.** All peers shared one queue without a bound, and the replica's limit ended with the connection.

**Fix.** The replica names the member to the archive. Each member has at most four requests, and pays for one with the wait before its own next, at its share of the rate. A refusal costs nothing.

**Cost.** The local socket has a new request, which first broke archives of 0.5.0 (B1052). Each member's first request is not delayed, so the rate holds only on average.

**Tests.** `abandoned_reads_are_bounded_and_delay_no_other_member` and `members_together_read_at_the_configured_rate`.
