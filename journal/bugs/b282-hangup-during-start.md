# B282: SIGHUP ended a replica early in its start

**Found by** a model that tested single promises on real processes and had not written the code. Each of 10 signals ended the process (P166).

**Cause.** The handler was installed only after the snapshot had been verified.

**Fix.** It is installed first, with its own runtime.

**Test.** `a_hangup_does_not_end_a_start` fails without the fix. The script that showed the bug passes.

**Cost.** One thread. SIGTERM still ends a recovery at once, by the signal and not with exit code 0.
