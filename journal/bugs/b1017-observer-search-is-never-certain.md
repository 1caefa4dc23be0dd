# B1017: `find-payment` was never certain beside an observer

**Found by.** A model that tested the operator's tools and had not written them.

**Symptom.** It exited with 5, and advised to start the replica, which ran.

**Cause.** It asked for a status only in a member's home. An observer's status is also never current, since only an own batch shows that.

**Fix.** It waits for a block whose ledger time is 3 s after the search began. That block follows every earlier receipt.

**Cost.** In an idle cluster the wait can take a minute.

**Test.** `an_observer_follows_the_ledger_and_serves_a_feed_without_the_members`.
