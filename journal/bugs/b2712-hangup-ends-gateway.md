# B2712: A reload ended a gateway without TLS

- **Found by** a model that tested the gateway and had not written it.
- **Symptom:** SIGHUP, which `systemctl reload` sends, killed a gateway that ran `--without-tls`, and its messages in flight got no answer.
- **Cause:** Only the watcher of the TLS files installed a handler.
- **Fix:** The gateway always installs one before it listens.
- **Cost:** None.
- **Test:** `test_a_hangup_does_not_end_a_gateway_without_tls`, which fails without the fix.
