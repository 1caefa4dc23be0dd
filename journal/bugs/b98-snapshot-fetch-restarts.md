# B98: a rate-limited snapshot fetch restarted for ever

- **Found by** a model that tested storage and had not written it.
- **Symptom.** With `served_bytes_per_s = 800000`, a wiped replica began its fetch over 20 times.
- **Cause.** A refusal for the quota looked like a missing chunk, and the quota refused leases too.
- **Fix.** Such a chunk request gets `Busy`, which causes a fixed back-off of 200 ms, and timely leases pass the quota. `Busy` alone was not enough:
  the exponential back-off left most of the rate unused, and the fetch still restarted. Block requests had the same fault. Paced responses
  now also leave in the order of their requests, since the next block had waited for a second of later ones.
- **Cost.** None.
- **Tests.** `refusals_for_the_served_rate_do_not_restart_a_snapshot_fetch`.
