# B4254: `lookup --reference` gave an earlier payment's result

- **Found by** a model that tested reads after a result, and had not written them. It read this in the code.
- **Symptom:** Right after a reused reference had a new result, the command and Python's `look_up_reference` could return the receipt of the earlier payment. Proxies that answer like lagging replicas show it.
- **Cause:** As in [B4110](b4704-lagging-status-pays-another-spelling.md), the statuses were read at any height.
- **Fix:** A lookup that finds a status reads it again at the height of an ordered read. If no read is ordered within 5 s, it reads again then, when each correct replica is current or refuses. So it still needs no cluster that orders requests.
- **Cost:** One ordered request and a second poll for each lookup that finds a status, or 5 s. We did not measure it.
- **Test:** `test_a_lookup_takes_no_earlier_payment_from_lagging_replicas`, which fails without the fix.
