# B560: an early signer with an intact disk rejoins

**Found by** a sweep with early receipts on (20 of 57 seeds), and independently on real processes. No release had them on.

**Symptom.** "found that its intact disk lacks a statement that it had sent". With one of four members down, the restart of a signer halted the ledger, since its rejoin needed its own vote.

**Cause.** A replica took its own signature on a block above its executed height for proof of a lost disk. That holds for plain signatures, which follow the block's sync, so it
cannot happen with early receipts off. A masked signature precedes the block, and peers put it in their certificates. A restart or a download then showed it to its signer.

**Fix.** A mask leaves after the sync of the signer's vote for that slot, and proves only that vote. Deleting the check would have lost one way to detect an [old disk](k5-old-disk-votes.md).

**Test.** `signer_with_an_intact_disk_does_not_rejoin_for_its_masked_signature`, with a download and with a power loss. Seeds 50 to 59 failed six times without the fix.
