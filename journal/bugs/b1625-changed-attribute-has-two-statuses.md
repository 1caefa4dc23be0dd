# B1625: A copy with another attribute got `RJCT` and then `ACSC`

- **Found by** a model that tested these fixes and had not written them.
- **Symptom:** After its payee's BIC had left the directory, the copy got the first one's result.
- **Cause:** The lookup for an invalid transaction did not compare attributes.
- **Fix:** It does.
- **Cost:** A gateway of 0.5.0 compares none, and still answers `ACSC`. No money moves twice.
- **Test:** That of [B1624](b1624-message-attribute-rejects-repeat.md).
