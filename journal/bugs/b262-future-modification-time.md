# B262: a CSV with a future modification time paid twice

**Found by** a model that tested the clients and had not written them.

**Symptom.** A `cp -p` copy of a paid file ran without its results after the window, and paid again.

**Cause.** A file's age counts from its modification time, but only a message was kept from being sent before the time from which its age counts (B132).

**Fix.** A CSV gets the same rule. Its time may be ahead by 14 hours, or a seventh of the window if that is less, which is added to its age, and no row is sent earlier.
Refusing every future time would have kept the full window, but would stop files from another time zone or from a file server with a fast clock.
The full seventh of a message cost too much under long windows: it failed `a_longer_window_covers_only_the_rows_that_were_sent_under_it`.

**Test.** `a_file_with_a_future_modification_time_pays_once_without_its_results`.

**Cost.** Under the default window, an unpaid row needs `--allow-old-file` once its file is 6.4 days old, instead of 7.
