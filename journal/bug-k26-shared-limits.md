# K26: limits that one party can use up

**Found by** the models that wrote these limits. **Open; no fix was tried.**

- One key can fill its bank's table of returns, and much of its references.
- A member that relays a bank's requests uses up that bank's rate at other replicas.
- A replica's 64 disk reads are not divided among banks. While one bank's reads are slow, other banks get `busy`.

Only the last was reproduced. None loses data or gives a wrong answer.

**Expected failure.** `one_bank_leaves_disk_reads_for_another`.
