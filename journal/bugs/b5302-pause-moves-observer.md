# B5302: a pause moved an observer past its chain check

- **Found by** a model that tested the fix of [B5001](b5001-one-member-moves-observer.md) on real processes and had not written it.
- **Symptom.** After a continuation, an observer that reached one correct member was paused for 3.5 s. It then installed that member's snapshot, and `find-payment` reported an abandoned payment.
- **Cause.** After a reset of its link, a member is live before its progress is current. The check counted no member then, and took that for a confirmation by all connected ones.
- **Fix.** A download needs at least one confirmation.
- **Cost.** An observer with one link downloads nothing until that link's comparison has ended.
- **Test.** `observer_downloads_nothing_until_a_member_has_confirmed_its_chain` fails without the fix. The finder's script passed twice.
