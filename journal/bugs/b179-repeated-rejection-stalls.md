# B179: Repeats of a final rejection stalled other banks

- **Found by** a model that tested the fix of K8 and had not written it.
- **Symptom:** One key repeated a rejected reference with the tag `last`. During 68,000 repeats on four processes, another bank's payment took 11 s.
- **Cause:** Every repeat added a record under the same key. An insertion into the hash index, and a lookup in the filter of the stored pages, visit all records of a key, so the work was quadratic. The prefetch also omitted the rejection's key. Ordinary references and returns add no record on a repeat, and are prefetched.
- **Fix:** A repeat adds a record only if none lasts for 31/32 of a window, so a key has at most 32 held records. The prefetch reads their extents.
- **Rejected:** No renewal. A later message with the same UETR would get RJCT from a record that is about to expire, and its second delivery would pay.
- **Cost:** A 32nd of the window is added to a message's age: by default it is sent for 5.8 days instead of 6.
- **Test:** `repeats_of_a_rejection_add_a_bounded_number_of_records`, `a_stored_rejection_is_prefetched`.
