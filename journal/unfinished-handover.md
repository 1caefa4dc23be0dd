# A handover that is not in the product

Commit 778e34b6 adds, removes and replaces members by one handover, which also carries key changes. Its `journal/membership.md` has the design, every bug and each unrun suite.

**What passed,** each on some earlier state of that code: the model check, the ported regressions, and a run of real processes from 7 members to 4, 7 and 4. So did 53 changes under load,
each followed at once by a kill or a wipe, with 6,330 payments credited once. The independent checker follows admissions and removals.

Its simulator samples new nodes and new banks, with the adversary, twins and a thief of retired keys. About 1,600 such seeds ran, estimated from their numbers, and none on the last code.
They found four bugs, and reading found a fifth. The last sweep still failed twice in about 1,000 seeds. The fixes for those two and for the fifth have not been run.

**Why it is not merged:**

- **B681, loss of pruned history.** Seats move before the new nodes' archives have the pruned blocks, and former members' archives are no source. After all four seats had moved, the manual's condition
  for destroying the old nodes held, and a feed returned 0 of 100 rows. A candidate must be able to restore its archive, and become ready only afterwards.
- **B680, a forged receipt.** An earlier committee's f binds its keys for as long as they exist. After a change from 4 members to 7, two current members sign a backdated payment that `verify-receipt` accepts
  without a note, although the new committee tolerates two faults.
- Seed 321 failed in one sweep, and alone does not end in 400 s. One upgrade test and two Python tests fail. Only one of these four has a known cause.
- The Rust suite never ran to its end, and `tests/history` and clippy did not run. Neither did a change from 31 to 34 to 31 members.

**One of its changes may help without it.** A replica keeps asking failing peers for long lists of metadata, which are charged to the quota that its snapshot fetch needs. Short requests after the
longest back-off made `refusals_for_the_served_rate_do_not_restart_a_snapshot_fetch` pass there. That test passes here without the change, so it was left out.
