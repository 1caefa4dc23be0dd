# B19: An unpaid transfer was reported as settled

**Found by.** A model that tested the clients and had not written them, and independently one that checked histories.

**Symptom.** A standing order was paid under `RENT`. After the reference window, the next one expired unexecuted. A cut-off or lying home
replica answered the `reference` query with the old receipt, and the client reported `settled` and final.

**Cause.** The client took a receipt as proof that its settlement still holds the reference. A stale replica made the same mistake, and
treated the answer as permanent.

**Fix.** A replica answers no query about references unless it is current. The client needs the same holder from f + 1 replicas; those that
have pruned its block confirm the position with `reference_statuses`. A settlement more than one window after the request's expiry is
another payment too. A request that lost its id to a conflict stays `unknown`, since a correct replica may be a few seconds older than it.
Bounding the receipt's age by the window was not enough: the window may have changed, and no receipt proves it.

**Cost.** f + 1 queries instead of one, and no answer unless f + 1 replicas are current.

**Test.** `a_settlement_of_another_reference_window_does_not_settle_an_expired_request` in `crates/client/tests/agreement.rs`, and
`stale_replica_states_only_what_no_later_block_changes`.
