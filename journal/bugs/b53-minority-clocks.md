# B53: a minority of fast clocks moves ledger time

**Found by** a model that tested consensus and had not written it.

**Symptom.** Three of seven clocks ran fast for 15 s. Ledger time ended over ten minutes ahead, and every request was `too_old`.

**Cause.** To date a block after a stall, the rule added the time that f + 1 lanes had spent, whatever the median said. A block with f + 1
fast lanes and no others looks exactly like the first block after a stall.

**Fix.** In rules version 4 that takes half of the lanes. So that a stall still back-dates nothing, a block in which only f + 1 lanes show
one executes no request. Lanes that were already 10 s ahead do not count for that, or fast clocks would pause payments for as long as they ran.

**Cost.** After a stall of over 3 s, the requests of such a block wait for their terminals' retries. Nothing changes for four members.

**Tests.** `fifteen_fast_clocks_neither_move_ledger_time_nor_stop_requests`, `no_request_executes_until_most_lanes_confirm_the_end_of_a_stall`.
