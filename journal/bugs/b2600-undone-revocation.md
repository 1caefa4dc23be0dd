# B2600: a key was unknown because of a revocation that was then undone

- **Found by** a model that tested the core on real processes and had not written it.
- **Symptom.** A leader that was cut off refused a key as `unknown_terminal` for up to 3 s. The revocation expired, and the key went on paying.
- **Cause.** Admission reads the ledger with its speculative blocks. So do queries, feeds and waits for resolutions.
- **Fix.** The ledger notes which valid keys each uncommitted block changes. For such a key, `unknown_terminal` and `not_authorized` become `not_ready`, in the function that does so for a stale replica.
- **Rejected.** Doing so for every key while any is changing: one bank could then hide that error from all others.
- **Cost.** One pass over each block's undo log. A key that is being revoked tries another replica.
- **Test.** `key_is_unknown_only_once_its_revocation_is_committed`, which fails without the fix. The finder's script passes.
