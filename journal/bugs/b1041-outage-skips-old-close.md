# B1041: An outage skipped the close of a day of 0.4.0

**Found by.** A model that tested these fixes and had not written them.

**Symptom.** With a day's first blocks pruned at two members and a third member down, the stream passed the day's end without its `close`, for good.

**Cause.** `OldDays::list_closes` took the transient `ArchivesUnavailable` for pruning.

**Fix.** That error stops the page, unless the next readable day's opening height supplies the missing end or lies below the page.

**Cost.** A stream in such old blocks waits until the member returns.

**Test.** `an_outage_delays_a_close_whose_height_no_later_day_states`.
