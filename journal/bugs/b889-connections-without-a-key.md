# B889: connections without a key delayed large requests and failover

**Found by** two models that tested limits and links on real processes, and had not written the code.

| Symptom | Cause | Fix |
|---|---|---|
| 1,040 connections that had sent five bytes each delayed other banks' transfers of 5 KB by up to 29 s. | A frame was charged its announced length, and a full budget refused the newcomer. | Its buffer is charged as it grows, to at most twice the received bytes. A full budget closes the connection with the oldest partial frame. |
| 20 requests a second on connections that closed at once slowed failover from 0.2 to 8 s. | The reply to an ended session was not recorded, so its request seemed to wait, and hedges were declined. | It is recorded. |

**Cost.** A large frame is copied up to six times as its buffer grows.

**Tests.** `unfinished_messages_delay_no_other_large_request`, `refused_requests_of_closed_connections_do_not_count_as_waiting`.
