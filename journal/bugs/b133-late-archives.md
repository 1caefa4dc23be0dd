# B133: members that added archives never became healthy

**Found.** By a model that retested the late custody fixes and had not written them. Under `coded`, two of four banks added an archive
after the payloads of 9,000 transfers had been pruned. The fault margin stayed at -1. B122's fix had introduced this.

**Cause.** No denial is final while a peer lacks history, and a repair queue recorded only 4,096 runs of denials. Each member
still owed the other heights, and so kept the other member's denials open.

**Fix.** The failed, deferred and denied heights are exact sets. Joining denials at the limit was rejected: it would count heights
as denied whose payloads a peer has.

**Cost.** Memory, and the time of each assessment, grow with the runs of heights whose fetch has failed. Not measured.

**Test.** `only_undenied_heights_are_available_beyond_the_maximum_run_count`.
