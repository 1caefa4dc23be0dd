# B836: An expired list showed references that it never had

- **Found by** a model that tested the command line and the Python package, and had not written them.
- **Symptom:** After a new tag key and pruning, a rerun's `wulan_reference` was unused, so `find-payment` said that a paid row was never paid.
- **Cause:** Without a declaration or a known row, the run derived the references under the current key, and reported them as the rows'.
- **Fix:** `wulan_reference` is then empty, and `wulan_possible_references` has one for each key. Even a single key proves nothing, since a key may be deleted or the id retyped.
- **Test:** `an_expired_list_shows_no_reference_that_it_may_not_have_had`.
