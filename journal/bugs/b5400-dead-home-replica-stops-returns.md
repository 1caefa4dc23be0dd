# B5400: A dead home replica stops returns by name although n − f replicas are upgraded (open)

- **Found by** a model that tested the latest fixes and had not written them. It is a regression of the fix of [B5201 and B5203](b5200-b5201-b5203-earlier-credits-during-an-upgrade.md).
- **Symptom:** Three of four replicas ran 0.6.0. A gateway settled one return by UETR, and its replica was then killed. Each later return by UETR got `PDNG` after 10 s. Behind 200 of them, a return by position and an enquiry took 18 s.
- **Cause:** Without the home replica, `has_denial_quorum` needs denials from n − f upgraded replicas, and only two were running. Each such search holds one of the gateway's search permits until its timeout.
- **Why it stays:** No code was tried. Accepting the denials of f + 1 upgraded replicas would end the wait, but a return would then take the later of two credits if those have pruned the earlier one. There was no time to test that change. The changelog understated the cost, and is corrected.
- **Meanwhile:** State the position, or restart the gateway, which then has the limit of B5203.
- **Test:** `three_upgraded_replicas_deny_an_earlier_credit_with_a_silent_home_replica` is expected to fail.
