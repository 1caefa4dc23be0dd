# B842: An account's complete page lacked a payment with a receipt

**Found by.** A model that tested feeds, statements and lookups and had not written them.

**Symptom.** With unequal links, `read_statement` right after a receipt was complete without that payment in over 50 of 60 reads.

**Cause.** Only pages with a proof had to cover the highest block that the process had verified. An agreed page took f + 1 complete pages of any height.

**Fix.** Both kinds use `get_covered_height`.

**Cost.** Such a read waits for the lagging replicas, in steps of 250 ms.

**Test.** `a_complete_page_covers_the_receipts_that_the_client_has_verified`.
