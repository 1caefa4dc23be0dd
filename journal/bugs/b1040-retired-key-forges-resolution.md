# B1040: A retired key forged the result of a new two-phase payment

**Found by.** A model that tested these fixes and had not written them.

**Symptom.** With one retired key, the payer's faulty replica made `transfer`, `lookup` and the gateway report a settled payment as timed out, and a declined one as settled. Release 0.5.0 has the bug too.

**Cause.** The verifier accepted a resolution in a block below its reservation, where retired keys can still sign. [K24](k24-retired-keys.md)'s confirmation covered only the first receipt of a lookup by id.

**Fix.** A resolution must follow its reservation, so retired keys cannot resolve a later one. For earlier ones, `require_confirmation` checks the block against the current keys. It now also covers lookups by reference, `find_credit`, `fetch_row_receipt`, and the receipt that completes or replaces a repeat's. A feed compares a resolution's receipt with its row.

**Cost.** Each such receipt from before a key change takes two more queries. If its block cannot be confirmed, the call fails or has no receipt.

**Test.** `a_resolution_cannot_precede_its_reservation` and `no_lookup_returns_an_unconfirmed_receipt_of_retired_keys`.
