# B561 to B565: encryption together with another feature

An independent review of encrypted remittances found no flaw in the construction. On real processes it found five bugs, each of which needs a second feature.

| Bug | Trigger | Cause | Fix |
|---|---|---|---|
| B562, paid twice | A list id returns with a third date, and its rows were paid under two tag keys | One key was chosen for the whole list | Each row keeps the reference that the ledger knows. A rerun now reads the statuses once for each key. |
| B563, remittance lost | A bank without keys is reinstated | Only the activation checked for keys | The ledger rejects the reinstatement |
| B561, plaintext stored | The entry replica is cut off during the activation | It admitted by a stale directory | A stale replica answers `not_ready` once it knows any keys |
| B564, `PDNG` for a settled payment | The tag key and the account map both change | Only a conflict fetched the first payment | An incomparable record does too |
| B565, unreadable rows | An export resumes after a reading key was added | The checkpoint's digest omitted the keys | It covers them. A unit test checks the digest, and none resumes a real export. |

Refusing every envelope on a stale replica would also cover a missed revocation. That was rejected, since each short stall would then refuse all payments.
