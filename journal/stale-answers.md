# Stale answers and stale writes

## Answers

A restarted replica served as soon as its handshake ended. It counted as behind only when f + 1 peers claimed more blocks and its ledger time was
2 s old, so after a shorter outage it called a settled reference unused. An isolated replica did so without end.

| Option | Verdict |
|---|---|
| Wait for the heights in the handshake's answers | A receipt may have one correct signer, who need not be among those that answer. Liars can claim any height. |
| Compare ledger time with the clock | Clocks may differ by 10 s. |
| Order every query | A round of consensus for each page |
| Wait until a batch that this process sealed is certified | Chosen. Its block follows every earlier receipt, whatever anyone claims, and heartbeats renew it for free. |

The digest must match, not only the position, since a rolled-back replica can seal a position twice. Receipts, absences and closed periods are true
at any height, so a stale replica still serves them. A replica with a full disk seals nothing, and so becomes stale. An idle one seals a batch
every 30 s, and relies on its peers' claims in between.

## Writes

A delayed `SetAddresses` undid a later one, and so did every other operation that overwrites a value.

| Option | Verdict |
|---|---|
| Name the previous value | New variants of ten operations, which released terminals do not send. A flag that returns to its old value defeats it. |
| One sequence for each admin key | Concurrent changes of different accounts would reject each other. |
| The creation time of each setting's latest write | Chosen |

Anyone who holds the approvals can wrap a proposal in a new request, so it needs a time of its own. `expires_at` does not order proposals of
different validity, and existing nonces are random. The new field has a tag that no action uses, so earlier proposals keep their bytes and approvals.
