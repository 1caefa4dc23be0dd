# B54: a quorum stalled after a pause

- **Found by** a model that checked histories under faults and had not written the code.
- **Symptom.** After a pause of 5 s, a connected quorum sometimes certified nothing for 20 s or more.
- **Cause.** The acks that waited out the pause set the round trip to 5 s. A transfer request then got a deadline of four such round trips, also if its peer died.
- **Fix.** Overlapping samples of over 500 ms count as one, which the median of three drops. `tcp` uses the same estimator. A request also
  expires when its peer is silent for 1 s or has restarted.
- **Cost.** A real rise above 500 ms is followed one round trip later.
- **Tests.** `acks_that_waited_out_a_pause_do_not_raise_the_round_trip`, `request_to_a_silent_peer_expires_whatever_the_round_trip_was`.
