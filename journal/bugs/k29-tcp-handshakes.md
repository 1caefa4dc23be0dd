# K29: connections without a key isolated a replica

- **Found by** the project's own review.
- **Symptom.** Under `tcp`, 10,000 empty connections a second kept a restarted replica from its peers.
- **Cause.** A handshake was cancelled once 1,024 newer ones had begun, finished ones included.
- **Fix.** Only pending handshakes count. Beyond the limit, the source with the most of them loses its oldest.
- **Cost.** None.
- **Tests.** `one_source_cancels_only_its_own_handshakes`, `closed_connections_cancel_no_pending_handshake`.

## A flood of valid forwards took a large bank's capacity

**Symptom.** Seven mempools execute 2,000 requests a second, and one bank offers 1,200 of a load of 1,500. While one member forwarded 6,000 a second, that bank got 448.

**Cause.** A lane advertises credit up to 3/4 of its window, and accepts forwards up to all of it. A member that ignored the credit kept every lane
in between, so no correct sender saw any.

**Fix.** A receiver measures what it accepts and declines of each sender. If it declines over a third of one's load, each sender that gets less than 3/4 of that one's
share has credit for what the larger senders hold, and so displaces them. Above two thirds the factor is 8. A forward that is larger than a correct sender's is dropped.

Nobody is suspended. A member that heeds the credit cannot be told from a large bank, so an equal share is the most that a bank can be promised.

| Flood, at a round trip of 20 and 100 ms | The bank's rate before | After | An equal share |
|---|---|---|---|
| One member, 1,000 a second to each lane | 448, 365 | 1,200, 1,149 | 850 |
| Two such members | 389, 402 | 1,200, 1,050 | 566 |
| One member, 200 a second to each lane | 1,200, 865 | 1,200, 776 | 850 |
| Two such members | 505, 510 | 1,200, 1,083 | 566 |
| Two members, 60 requests every 120 ms | 254, 303 | 831, 660 | 566 |
| The same, if the lanes' rate limits bind and the bank offers 2,400 | 1,393, 1,425 | 1,461, 1,605 | 1,800 |

**What failed.**

| Attempt | Result |
|---|---|
| Peers report a backlog, and heavier senders then get half of the window | The window grew to twice its size, and the flood filled it whenever the reports ended: small banks got up to 350 refusals in 2 s. A false report would also put the victim in the flooder's class. |
| One forward in each round trip for an underserved sender | Waiting forwards often hold one request, so the bank got as little as 272. |
| A fixed reserve above the window | It admitted forwards to lanes that their own terminals had filled. In an overload without faults, small banks were refused in 7 of 15 configurations, against none. |
| Displacing the largest sender whatever its declines | Nearly equal shares under every flood that was tried. But in overloads without faults the p99 rose by a quarter, and small banks were refused in up to 4 of 15 configurations. |

**Cost.** A lane's status has 1 more byte, or 21 while it offers such credit. In 15 overloads by two correct banks, the p99 of admitted requests is 720 to 1,220 ms, against 700 to 1,130.
All figures are from the mempool's test cluster, with n = 7. None is from real processes.

**That left two cases.** A member that adapted its rate kept the credit at zero, and the start of a flood refused 1,250 of small banks' 4,000 requests.
[Grants](../forward-grants.md) replaced this fix, and closed both.

**Tests.** `flood_of_valid_forwards_leaves_a_large_bank_its_capacity`, `slow_or_bursty_flood_leaves_a_large_bank_an_equal_share`.
