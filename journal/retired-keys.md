# Catch-up and handover across a key change

## Blocks that retired keys sign

A review forged an old block with one retired key and f current ones. The returning replica knew the change, verified the block with the
keys of its epoch, fetched its batches as committed, and acked one to the live cluster. An unsigned transfer settled.

| Option | Verdict |
|---|---|
| f + 1 current peers must offer the same block, as for snapshots | With f members down and the outgoing one wiped, a single correct member may hold it. |
| Trust a certificate if none of its signers is retired | Sound, but a second path. With 11 signers of 31, a third of the certificates have any given key. |
| Verify the headers downwards from the change | Chosen. One source suffices, and the handover already did this for 256 blocks, so both now share `HeaderChain`. It costs a round trip for each 128 blocks, and 32 bytes a block. |

The same fault had two more entrances. The consensus instance of the old epoch accepted commit certificates of retired keys, so such
messages are now dropped. And the upgrade downloads through the same code.

What no rule can fix: a replica that does not know the change. The review proposed to finish the handshake only with the peers' changes
known. That is in place, but it only removes a race: f + 1 keys that forge a block can as well forge the change, and send it first. Adopting a change
only from f + 1 peers would not help either, since the retired key still opens a link there. Hence the rule in the guarantees, and in the fault margin.

The simplest margin, which subtracts both the lagging replica and every repaired member, is -1 for four members with one down and one rotated, although
that replica faces one fault only. So the margin takes the worst replica's count, without that replica.

## A handover that does not need the outgoing member

The handover assumed that a correct signer of the change serves its blocks. That signer could be the outgoing member, whose links the proof closes.

| Option | Verdict |
|---|---|
| Confirm only when f + 1 others have the block | The ledger stalls while the operator waits for a confirmation that cannot come. |
| Let the retired transport key serve blocks | A member would have two links, one of them perhaps a thief's. |
| The outgoing member never signs the change | Sound and simplest. But if it alone commits with f members that then crash, and is wiped too early, nothing proves the commit. |
| It signs once f + 1 remaining members have the parent, and voters recover the cut by its digest | Chosen. A committed cut has a quorum of voters, so a correct remaining one holds it. |

So the proof itself now shows that the blocks can be recovered. Two halts followed the first version:

- **Confirming by the certified height as well seemed a free precaution.** In 2 of 5,000 seeds with four members, one was down, and two got the proof and
  restarted. Their handshake needed the new keys, and the operator waited for their blocks. A confirmation is again the proof alone, and a replica
  now gives it during its start too.
- **The outgoing member acked in its next incarnation**, once it had executed the change, and peers count only the one that they know. With f members
  down, no batch was certified, so they took the epoch for idle and changed no view. That halted 1 of 1,500 plans with partitions, crashes and power
  losses at the boundary. A retired key now keeps its incarnation.

The ledger limits replacements that await their first batch to f. It ignores members that are down, rejoining or punished: otherwise a faulty member could
block the replacement of another's stolen keys.
