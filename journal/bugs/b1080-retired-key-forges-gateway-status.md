# B1080: A retired key inverted the gateway's status of a payment

**Found by.** A model that tested these fixes and had not written them.

**Symptom.** After a key change, one faulty replica with one retired key made a pacs.028 with an amount get `RJCT AM04` for a settled payment, and `ACSC` for a rejected one. Release 0.5.0 answers that enquiry correctly.

**Cause.** [B1040](b1040-retired-key-forges-resolution.md)'s confirmation missed `ClusterLedger::fetch_entry` and the gateway's `fetch_complete_receipt`. `search_debit` reported their entry in place of the status that f + 1 replicas had stated. Payment files read the first payment of a conflict through `fetch_entry` too.

**Fix.** Both call `require_confirmation`. An unconfirmed entry is an error that is never a refusal, so the result stays open.

**Cost.** Each such entry from before a key change takes two more queries. While a replica forges it, the enquiry stays `PDNG`. A block that [too few members have](b1086-one-archive-below-gap.md) counts as pruned.

**Test.** `no_lookup_returns_an_unconfirmed_receipt_of_retired_keys` covers `fetch_entry`. `no_read_by_position_returns_a_forged_receipt` covers the read behind `fetch_complete_receipt`.
