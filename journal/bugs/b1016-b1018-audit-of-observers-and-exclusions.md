# B1016 and B1018: the audit was incomplete for an observer's copy, and after an exclusion

**Found by** a model that tested the operator's tools and had not written them.

| Symptom | Cause | Fix |
|---|---|---|
| Without `replica.key`, an intact observer had "lost" its shares | The key file told who is an observer | The manifest's owner does |
| After `exclude-history`, the audit exited with 5 for good | It did not know the exclusions | It follows them in the verified blocks, and names them in its result |

Neither costs anything. An exclusion whose own block is lost stays unknown.

**Tests.** `test_excluded_blocks_are_not_missing`, and the audit of an observer's copy in the command tests.
