# B43: an empty disk voted without a rejoin

- **Found by** a model that tested storage and had not written it.
- **Symptom.** After its peers had restarted, a wiped replica passed the handshake, and voted.
- **Cause.** Peers answered from memory only. The fallback compared positions, which the new batches had passed by then.
- **Fix.** Answers carry the executed position of the lane, and f + 1 of them cause a rejoin. The replica also executes the
  blocks that the answers prove before it signs. A rejoin of every new directory was rejected: new keys with f members down would lack a quorum for it.
- **Cost.** See [K5](k5-old-disk-votes.md).
- **Tests.** `old_or_empty_disk_rejoins_first_after_its_peers_have_restarted`.
