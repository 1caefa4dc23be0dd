# B2002, B2003: races in two tests of the commands

**Found by** one run of the full CI. Both causes come from reading its output and the code. [A second reader](../weakened-tests.md#a-second-reading-of-those-repairs) has checked the changes.

| Id | Test | Cause | Fix |
|---|---|---|---|
| B2002 | `idle_cluster_proves_an_expiry_that_its_ledger_time_has_not_reached` | It took a status from before the first transfer, whose ledger time is 0, and its subtraction overflowed. | It waits for a ledger time. |
| B2003 | `an_audit_waits_for_the_block_of_a_stored_key_change` | It assumed that bank 0 has signed its last block. A fetched block has only current signers, so the audit rightly passes. | It retires the key of a member that has signed that block. |

**Later traced as [B4300](b4300-b4301-tests-on-a-slow-disk.md).** Of 16 runs of both at once beside a build, which took 65 to 80 s instead of 3, five got `unknown` instead of `never_executed` in B2002's test. That answer is not final. The 33 other runs that ended passed.
