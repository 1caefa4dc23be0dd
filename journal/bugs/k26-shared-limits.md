# K26: limits that one party could use up

**Found by** the models that wrote these limits. Each part was reproduced in a test of its component. None lost data or gave a wrong answer.

## One bank held every disk read

**Cause.** A replica took 64 reads in order of arrival, and answered `busy` beyond them.

**Fix.** Each bank has a queue, and a second one for its repeats, which any member can cause. The queues are served in turn, and the job threads get
eight reads at a time. A queue may grow by what remains free of 128, and always takes one read. A fixed length for each bank was rejected: with 31 busy
banks, every answer would come after its timeout.

The queries that wait for remittances from peers had 32 slots for all banks. They are now divided by the same rule, out of 64.

**Cost.** A read beyond the eighth starts only after the core thread has seen another finish. Turns count reads, not their duration.

**Tests.** `one_bank_leaves_disk_reads_for_another`, `new_query_does_not_wait_for_the_backlog_of_other_banks_or_of_replays`, `one_bank_leaves_remittance_fetches_for_another`.

## A relaying member used up a bank's failover rate

**Cause.** A member could send the requests that it saw in a bank's lane to another replica, where they counted against that bank's 20,000 a second.
The replica cannot tell that from a bank that sends each request everywhere, so refunding duplicates would lift the limit.

**Fix.** A request that is 1 s old and in no acked batch has priority within the rate. A relayed one is younger, or is in a batch. So a terminal that
was refused gets through with a retry.

**Cost.** Under such a relay a failover takes up to 1 s longer. A burst can hold two seconds of the rate instead of one. Queries have no priority, and requests of terminals
whose clocks are over 1 s behind have it at once, so a relay of those that overtakes their batch still counts.

**Test.** `relayed_requests_leave_the_failover_rate_to_retries`.

## One key filled its bank's table of returns

**Cause.** The 1,000,000 credits had no shares.

**Fix.** From rules version 4, a credit counts towards the key that made its first return, and a key gets the share that it has of the references.

**Cost.** A bank with one key has 500,000 returned credits in a window, unless its share is raised. Each row of a snapshot has 4 more bytes.

**Test.** `one_key_holds_only_its_share_of_the_returned_credits`.

## One key filled its bank's references: refuted

A key holds at most half of what the others leave free, as the manual promises: `a_key_holds_at_most_half_of_the_capacity_that_other_keys_leave_free`.
