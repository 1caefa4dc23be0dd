# B1007: A transaction with a changed attribute is a repeat

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** A second delivery of a UETR, with another attribute value in `SplmtryData`, gets `ACSC` instead of `RJCT` with `AM05`. It is paid once, and the payee has the first value.
- **Cause:** `compute_content_tag` hashes no attribute but `Ccy`, although the gateway passes the others on.
- **Fix:** A repeat that has such attributes is compared with the remittance of the copy that settled, in the gateway and in a file. Their order, white space and `xsi:` hints do not count. A recall's claim covers them.
  A new hash would give the repeat of a stored payment `AM05` at a gateway of 0.5.0, and a keyed tag has no number left for a new content rule.
- **Cost:** One read for each such repeat. If the remittance is pruned, or no reading key decrypts it, even an equal one gets `PDNG` with `content_not_comparable`, and a pacs.028 has its status. `ACSC` there would follow an earlier `RJCT`.
  A copy without any attribute is still a repeat, so that no other message needs the read.
- **Test:** `test_a_changed_attribute_is_a_conflict`.
