# B286: a 400 did not name a batch element of another type

**Found by** a model that tested single promises on real processes and had not written the code. A `null` gave only a line and a column (P117).

**Cause.** The type was checked while the whole body was parsed.

**Fix.** Each element stays raw JSON until it is decoded. A first version built JSON trees, which by calculation let 1.2 MB of input allocate 150 MB.

**Test.** `test_an_element_of_another_type_is_named` fails without the fix.

**Cost.** Each element is scanned twice. That was not measured.

**Open.** The HTTP library itself refuses malformed or oversized headers, with a 400 or 431 that has no JSON body. No fix was tried. `test_an_error_for_a_malformed_header_has_a_body` is expected to fail.
