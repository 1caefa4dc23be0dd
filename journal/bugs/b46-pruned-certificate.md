# B46: a pruned certificate halted a quorum

- **Found by** a model that tested storage and had not written it.
- **Symptom.** A replica crashed between a block and its certificate, which its peers then pruned. The ledger stopped 256 blocks later.
- **Cause.** A snapshot was fetched only above the executed height.
- **Fix.** After 3 s without a certificate, the certified height counts. Installing such a snapshot keeps the state, and skips the uncertified blocks.
- **Cost.** The skipped blocks are missing from the own history until a peer supplies them.
- **Tests.** `executed_blocks_whose_certificates_are_pruned_do_not_halt_a_quorum`.
