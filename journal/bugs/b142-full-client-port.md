# B142: A full client port locked new terminals out

- **Found by** a model that reviewed the cost of asking f + 1 replicas, by reading.
- **Symptom:** 40,000 terminals that each poll 11 of 31 replicas need 14,200 connections at a replica on average, and more after a large bank's id. At `max_connections`, of two terminals that connected at once, the second evicted the first before it had a reply.
- **Cause:** A new connection evicted an established one only if no other was new, so a full port had room for one handshake at a time.
- **First fix:** New connections could take an eighth of a full port. A flood then evicted the longest idle terminals until they held seven eighths.
- **Failed:** Giving new connections their eighth in addition to `max_connections` exceeded the promised limit.
- **Fix:** The eighth is always reserved, so only a terminal can displace a terminal. That would lower the port's capacity, but a displaced session now
  [continues without its connection](../client-port.md).
- **Tests:** `concurrent_new_terminals_enter_a_port_that_is_full_of_established_ones`, `a_full_port_refuses_a_further_terminal_and_a_flood_evicts_none`.
