# B122: an unavailable archive counted as pruned

**Found.** By a model that retested the first custody fixes and had not written them. While a peer's archive was away for 45 s, a
rebuilding member gave up about 300 shares. And two members without their archives stayed healthy, while the intact third counted
as faulty.

**Cause.** The peer denied what it could not read. The history fill counted as stalled after 20 s without work, so a new gap was
blamed on its source at once.

**Fix.** A member with an unavailable archive is `missing_payloads` and denies nothing. No denial is final while any peer lacks
history. Each new gap restarts the fill's deadline.

**Tests.** `test_unavailable_archive_is_a_fault_although_no_peer_has_its_blocks`.
