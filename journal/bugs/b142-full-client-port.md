# B142: A full client port locked new terminals out

- **Found by** a model that reviewed the cost of asking f + 1 replicas, by reading.
- **Symptom:** 40,000 terminals that each poll 11 of 31 replicas need 14,200 connections at a replica on average, and more after a large bank's id. At `max_connections`, of two terminals that connected at once, the second evicted the first before it had a reply.
- **Cause:** A new connection evicted an established one only if no other was new, so a full port had room for one handshake at a time.
- **Fix:** New connections may take an eighth of a full port. Below that share, the longest idle one is evicted, and reconnects when it next sends.
- **Cost:** A flood of connections can evict the longest idle terminals until they hold seven eighths of the limit. It was not measured with 40,000 terminals.
- **Attempt at the cost:** New connections got their eighth in addition to `max_connections`. A small flood then evicted nobody, but the port exceeded its promised limit, and `new_connections_evict_unauthenticated_ones_first` no longer passed. It was undone.
  Within the limit, no rule passes both tests below: each opens 16 established and 2 new connections at a limit of 16, before either has shown a key. One needs both new ones, and the other 15 established ones. Always reserving the eighth would evict the same terminals without a flood.
- **Test:** `concurrent_new_terminals_enter_a_port_that_is_full_of_established_ones`. `a_flood_of_new_connections_evicts_only_one_established_terminal` shows the cost, and is expected to fail.
