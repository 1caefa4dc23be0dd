# B22: A longer window pays a file twice

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** Rows were `unknown` but paid, a quorum lengthened the window, and a rerun after the old window paid them again.
- **Cause:** Replicas stated the current window, but a held reference keeps its expiry.
- **Fix:** `window_us` is now the least of the current window and, for each replaced one, the greater of its length and the time since its replacement. The wire format is unchanged, so other terminals gain it too. Storing the window in the results would not have covered copies without results. Rules version 2 recorded no replacement, so rows of 0.2.0 also count the genesis window; a window that was shortened and lengthened again under those rules stays invisible.
- **Cost:** After a change, older files keep the shorter window.
- **Test:** `reference_window::a_longer_window_covers_only_the_rows_that_were_sent_under_it`, and `test_a_longer_window_does_not_cover_an_older_file`.
