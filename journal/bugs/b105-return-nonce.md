# B105: The lookup of a lost return said `never_executed`

**Found by.** A model that tested the clients and connectors and had not written them, and independently one that tested the core.

**Symptom.** A terminal that followed the wire format signed a return twice. The second settled, and the lookup of the first exited with 3.

**Cause.** The page's rule for the nonce tag `idem` omitted returns. Rust's `Terminal::sign_request` set no tag at all.

**Fix.** Both are corrected. An id without the tag, as older terminals make them, still cannot be recognised.

**Cost.** 8 bytes in a repeatable request of `Terminal`.

**Test.** `the_id_of_a_repeatable_request_has_its_tag`.
