# B95: an upgrade just after a key change deadlocked

- **Found by** a model that tested the operator's procedures and had not written them.
- **Symptom.** The logs had the last two blocks before a change without certificates. A lagging member never got past them, and all waited for it.
- **Cause.** Blocks before a change need the header chain from it, and peers serve only certified headers. The upgrade did not use its own uncertified ones.
- **Fix.** It extends the chain as catch-up does, with one shared function. A member fetches uncertified blocks however far it lags.
- **Cost.** None.
- **Tests.** `lagging_members_reach_an_uncertified_key_change`.
