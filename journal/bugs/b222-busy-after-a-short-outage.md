# B222: new requests are refused after an outage of 2 to 3 s

**Found by** a model that tested the core and had not written it.

**Symptom.** Five of seven replicas were restarted within 2.5 s. A replica that had kept running was ready, and refused new requests as `busy`.

**Cause.** Requests wait for a current ledger time only after 3 s without a block ([K11](k11-backdated-receipts.md)). Rules version 4 refuses
them from a lag of 2 s. The stopped lanes had no heartbeats for the stall, so the first block kept the old time.

**Fix.** An active replica also waits if it has not heard a quorum for 1 s, or was itself stopped for that long. A shorter limit for all stalls
would also hold requests during a view change, although every lane then runs and the next block is current.

**Cost.** From 1 s without a quorum, instead of 3 s, requests wait in the short queue, so a loaded replica answers `busy` sooner.

**Test.** `requests_wait_after_a_short_stall_only_if_the_lanes_of_a_quorum_did_not_run` failed before the fix.
On seven real processes, a burst after such a restart met refusals in 12 of 17 tries before the fix, and in none of 16 after it.
