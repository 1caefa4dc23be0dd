# B156: A feed never completed while payments arrived

- **Found by** a model that tested the clients and had not written them.
- **Symptom:** With 200 payments a second and the other replicas 50 ms away, `feed --all` and a pacs.004 by UETR still ran after 60 s.
- **Cause:** Since the fix of B20, a page was complete only if f + 1 complete pages had the same rows. A later answer always had more.
- **Fix:** A read remembers the lowest position at or before which f + 1 complete pages of one poll ended, and is complete once its agreed rows reach it. One of those replicas is correct, so liars cannot end the read early. If a later poll falls short of that position, it waits for a quorum, so they cannot keep it high either.
- **Cost:** Under load, a read ends one poll later than its first complete answers.
- **Test:** `a_page_completes_while_rows_keep_arriving`.
