# B106: `feed --follow` exited while the only holder restarted

**Found by.** A model that tested the clients and connectors and had not written them.

**Symptom.** The bank's replica had all history and was down for 5 s. The others had pruned, and the advice `--start oldest` would have
skipped a credit.

**Cause.** `too_old` was accepted although an attempt had failed.

**Fix.** It needs a reply of the home replica.

**Cost.** With that replica down, pruned history gives exit code 5 after the timeout.

**Test.** `a_page_is_too_old_only_if_the_home_replica_lacks_it_too`.
