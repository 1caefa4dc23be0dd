# B2: pruning outran a payee's copies

**Found.** By a model that tried suspected losses on real processes and had not written the code. After a burst, a healthy payee
lacked up to 5,235 remittances that all peers had pruned.

**Cause.** Neither acks nor the pruning limit covered a bank's own requests, and one failed fetch below f + 1 releases was final.

**Fix.** Each member claims the lowest height that it still fetches, and peers keep it. A fetch is abandoned only when every peer
has denied a retry. Overdue copies make the payee `missing_payloads`.

**Cost and limits.** A disk may exceed its retention by one hour of traffic. A slow payee cannot be told from a liar, so a claim
of at most f members holds a block only for an hour after its release, or a minute on a full disk. A payee that trails every
peer's retention by more still loses remittances. Refusing its credits instead was not built: it would also stop the credits of a
bank that rebuilds its disk.

**Tests.** `test_pruning_waits_for_a_slow_payee`, `retention_tests::f_liars_delay_pruning_only_for_a_limited_time`.
