# B5500: a stored receipt stops verifying offline after a key change

**Open.** Found by a review of release 0.6.0, which compared the promises with the tests.

**Symptom.** `verify-receipt` exits with 5 for a valid receipt once one of its signers has replaced its keys. A receipt has
exactly f + 1 signers, so one change affects about 11 of 31 earlier receipts. A saved block proof expires in the same way.

**Cause.** The fix of [K24](k24-retired-keys.md). A signature does not show when it was made, so the verifier does not count retired keys.

**Planned fix.** The block of a key change commits to all earlier headers, and `genesis.changes.json` proves that block. A holder
can therefore fetch, once, the path from the receipt's block to that one. No later change invalidates it.
