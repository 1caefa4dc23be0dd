# B1526, B1527: A gateway missed the reading key that its bank had published

**Found by.** A model that tested the gateway and had not written it.

**Symptom.** With one lying and one lagging replica, a payment to a new key became an `unreadable` event, which the hub books for good (B1527). Without any fault, `/health` stayed 200 for a minute (B1526).

**Cause.** [B906](b906-reading-key-reload-fails.md)'s check took the directory of any f + 1 replicas, which may be 5 s older than the page. `/health` used the client's cached one.

**Fix.** Before an unreadable event, only replicas that have first shown the page's last block count. A wait of 5 s would do too, but a faulty member could then delay every acceptance with undecryptable payments.
The gateway's settings, which last 3 s, now include a fresh directory.

**Cost.** Two queries to each replica for a page with an unreadable credit, and one more poll every 2 s in a busy gateway.

**Test.** `a_faulty_and_a_lagging_replica_cannot_hide_a_published_key` and `test_health_fails_once_a_missing_key_is_published`.
