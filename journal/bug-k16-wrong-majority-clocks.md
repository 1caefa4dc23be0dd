# K16: a wrong majority of clocks stops the ledger (open)

- **Found by** the project's own review, and reproduced on real processes by a model that tested the known limits.
- **Symptom.** Three of four clocks are an hour ahead, either with one terminal's for longer than the hold, or at the first start.
  After the correction, every request expires until the true time has caught up.
- **Cause.** Ledger time follows those clocks, and never decreases.

A model that had written none of this code checked each proposed fix by argument. None was built.

| Proposal | Why it fails |
|---|---|
| Detect the wrong jump | Up to the correction, the replicas get the same inputs as after a real suspension of an hour with one stale clock. There the jump must be followed. The monotonic clock does not separate the cases: a suspension stops it, and a restart resets it. |
| A quorum approves large jumps | Payments would no longer resume by themselves after a long outage, which is promised too, and takes no wrong clock. |
| Lower ledger time afterwards | A request dated inside the skipped hour may have a proof of absence, so its payment may have been signed again. Absences are not recorded. The request would become valid, and pay twice. |
| Terminals date requests by ledger time | It is safe, but changes every client. Ledger time would also stand still for that hour, so nothing would expire and receipts would be misdated. |
| A time in the genesis | It is only a lower bound, since a cluster may start days later. It cannot reject clocks that are ahead. |
| The first time waits for a terminal | **This is sound for the first start**, unless that terminal is wrong too. It is not small: epochs, snapshots and readiness run on ledger time, so a new cluster would have none of them until its first request. |

So a confirmed jump has no fix that keeps both the finality of absences and the automatic end of an outage. The first start has one, which
was not made: nothing has executed then, so initialising the cluster again loses nothing.

**Tests**, all expected to fail: `payments_resume_after_a_confirmed_jump_is_corrected`, `payments_resume_after_a_wrong_first_time_is_corrected`,
and `payments_resume_after_most_clocks_were_ahead_at_the_first_start` in the simulator.
