# B886: under `tcp`, a falling MTU stalled the ledger

- **Found by** a model that tested the links and had not written them.
- **Symptom.** After the path's MTU fell without ICMP, no block came for 16 minutes, while every link counted as connected.
- **Cause.** The dialer's timeout restarted at each of the acceptor's keepalives. They flow the other way, so sent data had no deadline.
- **Fix.** Dialed sockets have a `TCP_USER_TIMEOUT` of 3 s. A path may not clamp the segment size of the next connection either, so one that follows a timeout uses segments of 1,220 bytes. No message changes.
- **Rejected.** A deadline for the ping would close a slow link with a long queue.
- **Cost.** A peer that reads nothing for 3 s loses its link. After a timeout of any cause, segments may stay small until the link next closes.
- **Tests.** `link_closes_if_its_data_is_not_acknowledged_while_keepalives_arrive` and `attempt_after_a_timeout_uses_small_segments`.
