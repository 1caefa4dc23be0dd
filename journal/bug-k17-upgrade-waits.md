# K17: one member stalls an upgrade (open)

- **Found by** the project's own review.
- **Symptom.** The upgrade from 0.1.0 or 0.2.0 waits until the operators declare a silent or lying member absent.
- **Cause.** A receipt has f + 1 signers, so one correct member may have the only log with its block.
- **Not tried.** A fix is possible, and only rules without the old votes are ruled out.
  Take two runs with the same n − 1 reported logs. In one, the silent member has crashed for good. In the other it is correct and slow,
  and has signed a receipt with f liars who deny it. A rule that ends the upgrade in the first run discards that receipt in the second. So no rule
  that reads only blocks is both safe and live. The logged votes could tell the runs apart. Using them needs the view changes of all old protocols, and
  the old execution and learner rules, which determine the header that the receipt signs. This release has neither, and no attempt was made to restore them.
  A model that checked this argument suggested a partial rule, also not tried: end the upgrade if n − f intact logs hold no vote above their last block.
- **The partial rule was analysed, and not implemented.** It selects the right blocks. The cut of a receipt has the synced votes of a quorum, which shares a
  correct member with any n − f reports. If that member holds no vote above its last block, it has the receipt's block. A log that has lost records must count among the f.
  The rule is not enough to end the upgrade:
  - *The members must still agree on the last block.* Today a unanimous round decides, so it waits for the silent member too. With n − f votes that is unsafe:
    members hear different reports, and a liar can show a valid block to some only ([the last block](upgrade-boundary.md#what-it-costs)). It needs a Byzantine agreement with locks.
  - *Old votes are opaque.* This release reads only a consensus record's epoch, so it needs the record formats of seven protocols in two releases.
  - *One open vote defeats it.* With f members silent, every other log must be free of votes above its last block. How often a stop leaves that was not measured.
- **Tests.** `the_upgrade_ends_without_an_operator_while_one_member_is_silent` is expected to fail.
