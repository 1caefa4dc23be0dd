# The client port with 400,000 terminals

## Problem

A terminal holds three TLS connections, and a port allowed 18,000. The largest bank of 400,000 terminals has 100,000. Beyond the limit each new
connection evicted another, so most requests would have needed a handshake. Each datagram also woke several tasks at both ends.

## Connections

| Option | Verdict |
|---|---|
| A higher limit | Needs a descriptor and tens of kilobytes for each terminal. The test machine allows a process 20,000 descriptors. |
| Close every connection once its datagrams work | A killed replica's connections fail at once, which is what makes failover fast. Not built. |
| Close connections only at the limit, and keep their datagram sessions | Chosen. An unknown session gets a reset, so a restart costs no timeout. |

`many-terminals.toml --rate-scale 0.6 --retention-s 5 --set thread_count=12 --set max_reserved_memory_bytes=0` ran once on 20 shared Xeon cores. Four replicas served 400,000
terminals, 192,000 of them at one port. All connected in about a minute. At 24,000/s and 20 ms nothing was refused, and p99 was 46 ms. The largest replica peaked at 968 MB,
against 735 MB with 130,000 terminals at 20,000/s. The load processes took 7.2 GB. It was not run with 31 replicas, loss or faults.

The first version dropped the queued receipt of a terminal that it refused. A queued reply now keeps its session's keys.

## CPU time

One thread now serves a replica's datagrams, and does not watch the socket during a pause. In the SDK one task runs the timers and emulated delays of all sessions.
AES-GCM comes from aws-lc, since snow's own took a tenth of the port's samples. One run each, with 31 replicas and 20,000 terminals at 12,000/s:

| µs for each request | e99b4fe | All three changes |
|---|---|---|
| All client ports | 46 | 33, or 1.1 for each replica. The floor is 0.2. |
| Load generator | 109 | 99 |

The changes were not measured separately. Pauses of a hundredth of the latency then brought the generator to 74 to 78 µs, but in runs with fewer replicas and higher rates. Signing
takes 18% of that, hashing 14% and the kernel 11%; the rest is flat. With short latencies and many processes it still takes 145 to 200 µs.

Admission stayed on the core thread. The whole `replica` crate had 6% of that thread's samples at 45,000/s, and admission needs the ledger.

## Priority of the load

With equal priority, a load thread beside saturated replicas got a fifth of a core. Its lag then set p99, and three times the capacity caused no refusal, only a lag of 19 s.
The lab now lowers the replicas' priority. With 13 replicas on 10 cores at 30,000/s, one run each, the lag's p99 fell from 432 to 17 ms, and p99 from 1,319 to 688 ms.
The second build also had a cheaper sealer. This favours the present lab in a comparison with an earlier release's.

## Bytes

A receipt of a block with 4,096 entries takes 1,327 bytes, of which 726 are signatures. A further one for the same session and block now takes 438. Above
16,384 entries a receipt needed TCP, and now takes two datagrams. Half-aggregated signatures would save 320 bytes, but no standard library verifies them.

## Internal limits

| Limit | Value | Beyond it |
|---|---|---|
| Unverified signatures of one connection, approvals included | 1,024, or 64 before it has shown an enrolled key | Reading pauses |
| Requests that await verification or the core thread | 8 MiB in each queue. That of the verifier has 16 MiB, and at most half for one bank. | `busy` |
| Shards of queued requests | 128 MiB | They are computed again for the batch |
| Partly received messages over 4 KiB | 64 MiB for connections that have shown an enrolled key, and as much for the rest | The connection with the oldest one closes |

Among another bank's requests, those that no lane has ordered within 1 s have priority. The banks' queries that wait for the disk get equal time ([B883](bugs/b883-long-reads.md)).
Conflicts and expired requests count against a second set of the terminal's and the bank's rate limits, and repeats wait for the disk in a second queue.
A connection has shown an enrolled key once it has been sent a receipt or an answer.

In `scenarios/many-terminals.toml`, four replicas served 400,000 terminals at 24,000 requests a second. One had 192,000 of them, and none exceeded 1 GB, without the memory reserve.

## Groups of datagrams, and the pace of replies

The port made one system call for each datagram. It now moves up to 64 with `recvmmsg` and `sendmmsg`, takes its replies under one lock, and is woken by an `eventfd`.
Four replicas on three cores at 6,000 transfers a second, alternating, in µs of the port's thread for each transfer and replica: 8.6, 8.8 and 8.5 before, and 8.8, 8.4 and 6.9 after.
The later binary also had other changes. So the gain is within the noise at that rate, where a wake-up finds about four datagrams; a full port was not measured.

The system calls were a wrong guess. In 0.6.0 at 3,100 requests a second for each port, the kernel had a third of the thread's time, and the entry of a call 1%.
The rest is flat: the request's hashes 7%, the allocator 8%, the AES key schedule 4%, and the cache misses of a session's state.

Replies were paced at 48,000 a second, which a bank exceeds if no redirect reaches its terminals. The pace is now at least twice the recent rate of authentic requests,
since the host has just received that many packets. The burst of 512 is unchanged. Only a unit test covers rates above the old limit.
