# B201: Python's feed trusts the archive of replica 0

**Found by** the model that fixed [B194](b194-positions-of-a-pruned-block.md), from a tester's remark that replica 0 is the default home.

**Symptom.** With a key that was enrolled after the genesis and no `replica=`, `read_feed` and `read_statement` took replica 0's word for pruned blocks. So
another bank could omit their rows, and blocks that only the bank's own archive held were `too_old`.

**Cause.** The client cannot tell such a key's bank, and so prefers replica 0. [B20](b20-false-credits.md#pruned-blocks)'s fix took that
replica for the bank's own.

**Fix.** `ClientOptions::is_home_arbitrary` marks that case, and a page's poll then treats the replica of the page's bank as its home. The command line
already chose its replica so.

**Cost.** None.

**Test.** `a_client_of_an_unknown_bank_trusts_only_the_archive_of_the_feeds_bank`.
