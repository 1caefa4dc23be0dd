# B870: `http_proxy` sent the archive to a proxy without TLS

**Found by** a model that tested the archive and had not written it.

**Symptom.** With an `http` endpoint on loopback, every object went to the environment's proxy in plain text.

**Cause.** The HTTP client reads that variable, and does not exempt loopback.

**Fix.** For `http`, the client gets an explicit proxy that excludes loopback, which is the library's only way to ignore the environment. It costs nothing.

**Test.** `test_bucket_on_loopback_is_reached_without_a_proxy_despite_a_foreign_key`.
