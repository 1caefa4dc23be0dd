# K15: unused new keys blocked every other replacement

- **Found by** the project's own review.
- **Symptom.** While f members never started with their new keys, each other replacement was `too_many_key_changes`.
- **Cause.** The guard against f + 1 unused keys had no override.
- **Fix.** From rules version 4 on, a suspended bank does not count. The replacement then equals one with f members down, which the handover supports.
  A timeout was rejected, because it would remove the guard without anyone's decision. Giving the idle member keys that the others run
  works under version 3, but lends them its vote.
- **What failed.** The first fix excluded suspended banks at once. A model that retested it retired three of four keys in one block, which
  nobody could certify. A change now counts until its epoch has ended.
- **Cost.** After such a replacement, the ledger stalls until the member starts with its new keys.
- **Tests.** `suspended_member_that_never_starts_blocks_no_other_replacement`.
- **The simulator's check** still excluded a suspended bank at once, so seed 1204010972 at n = 4 failed on a correct rejection. It now counts keys
  until their adoption, and also fails if a replacement is applied beside f such keys. The plan is `replacement-beside-unadopted-keys.json`.
