# B273: a late response delays the history fill by 10 s

- **Found by** a model that read the trace of simulator seed 1404006293, with `--replicas 4`.
- **Symptom.** A member with a new disk stopped asking for blocks 1 to 50, which its peers stored. It counted as faulty meanwhile.
  The simulated operator replaced the other disks without waiting, and the blocks were lost.
- **Cause.** `search_at` is both the stall deadline of a window and the time of the next search. The fill abandoned its window, because
  the top block had a retired key's certificate and no stored child yet, and planned a search in 0.5 s. A response with batches of that window then
  extended the deadline by 10 s. The same could follow a peer's invalid results.
- **Fix.** A response extends the deadline only while a window is open. In that run the member now has all blocks before the last copy is wiped.
- **Test.** `batch_of_an_abandoned_window_does_not_delay_the_next_search` failed before the fix.
- **Cost.** None.
