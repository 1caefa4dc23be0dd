# B20: A feed printed a rejected transfer as a proven credit

**Found by.** A model that tested the clients and had not written them.

**Symptom.** One liar listed a rejected transfer of 5,000,000,000,000 and a repeat in a page, and served their true receipts. `feed` and
`statement` printed both, with exit code 0.

**Cause.** The client compared each row with its receipt, but not with the query.

**Fix.** `is_valid_page` checks outcome, scope, order and `next` in the terminal, so every interface fails over. `read_page` also returns
only the prefix that the pages of f + 1 replicas share, because a valid page can still omit rows or skip to any `next`. [Unverified
answers](../unverified-answers.md) has the shared mechanism.

**Cost.** Each page is read at f + 1 replicas, 11 of 31, and a feed stops while fewer are reachable. The effect on throughput was not
measured.

**Test.** `a_page_with_a_wrong_outcome_scope_or_order_causes_a_failover` and `one_replica_cannot_omit_invent_skip_or_stall_rows` in
`crates/client/tests/agreement.rs`.

## Pruned blocks

Where f + 1 replicas had pruned a block, any one replica's page counted, so any member could hide a bank's old credits. `read_page` now
takes a single page only from the home replica, and otherwise fails with `too_old`. A search for one row, by a pacs.004 or a late return,
still takes any archive, since it proves what it finds and pays nothing on an absence.

**Cost.** A bank reads blocks that at most f other members hold only by naming one of them with `--replica`.

**What remains.** The home replica itself can omit rows that no other replica lists before its timeout. A client that gets one page and n - 1 times `too_old` cannot tell a correct
sole archive from a lying one: no header commits to a bank's rows, and a terminal may not see the other entries of a block. Refusing both
would make the bank's own archive unreadable, which is the loss that B4 fixed. `rebuild-statement` checks that archive's whole blocks.

**Test.** `one_archive_cannot_omit_rows_of_pruned_blocks`. `the_home_archive_cannot_omit_rows_of_pruned_blocks` is expected to fail.

## Other archives

**Found by** a model that reviewed that fix. The home replica's page counted as soon as f + 1 replicas had answered `too_old`, even if
another archive had listed further rows, or had yet to answer.

**Fix.** That page now counts only where the poll would end with `too_old`: once every replica has given a page or a lasting refusal, or has
timed out. It is cut to the shortest other page. The receipt of a row that only another archive lists decides: a proven row is added, and a
disproved one voids that archive's page. Without a receipt the read fails, since either replica may be the liar.

**Cost.** Each page of such blocks waits for all n replicas. A silent one adds up to 10 s, and then 250 ms for each page
([B174](b174-silent-replica-in-a-search.md)). One that stays `busy` added a query timeout ([B203](b203-busy-replica-delays-each-page.md)). A liar can shorten the pages to one block, or stop
the read with an invented row, which leaves `rebuild-statement`. Ignoring unproven rows was rejected: the home replica may hold the only
remittance, and so could withhold the proof.

**Test.** `the_home_archive_cannot_omit_a_row_that_another_archive_holds`, against scripted servers.

## An invented row stops the read

**Found by** a model that tested that fix and had not written it.

**Symptom.** One invented row from another bank's replica stopped 6 of 6 reads of a correct home archive.

**Cause.** The only receipt of an archived row came with its remittance, which a correct archive may lack. So a missing receipt said nothing
about who had lied.

**Fix.** The new query `row_receipt` needs only the block, so a correct replica can prove every row that it lists. The client asks the replica that
listed the row, for up to a query timeout while it is busy or unreachable, and ignores its page if it does not prove the row. Disputes with several archives
are resolved concurrently.

**Rejected.** Ignoring every row without a `receipts` answer. The home replica could again omit a row by withholding its remittance.

**Cost.** One more kind of query. A replica of 0.3.0 cannot answer it, so its archive did not contradict the home replica's until [B248](b248-listed-row-without-a-receipt.md).

**Tests.** `an_invented_row_of_another_archive_does_not_stop_the_read`. In `the_home_archive_cannot_omit_a_row_that_another_archive_holds`, no replica
now supplies a remittance, and every case must return both rows. `audit_detects_altered_bytes_with_valid_checksums_and_statements_report_pruning` sends
the query to real replicas.

## The wait for a silent replica

A paused member still adds one query timeout to a read of the home archive: 10.6 s, or 3.0 s with `--timeout 2`. A draft cut that wait to 1 s, and was rejected. The client
sees the same replies if the home replica lies and the only other archive is slow, so every shorter wait turns this delay into an omission in more cases. For the
same reason a liar can slow the read with late, short pages. `a_silent_replica_does_not_delay_the_home_archive` is expected to fail.

## Why nothing certified proves a page complete

| Certified value | Why it does not suffice |
|---|---|
| A header's `entries_root` | Only all of a block's entries show that none is missing, and a key may not read those of other banks. |
| A header's `summary_digest` | It is one hash of all banks' positions. An omitted debit and credit can cancel, and internal transfers and issues do not move a position. |
| A statement's summary | f + 1 signers need the blocks. Where they have them, f + 1 pages agree too. |
| Balances before and after the pruned blocks | Omissions can cancel, and a feed has printed its pages before it reaches the end. |

A proof needs each bank's row count in the header. That changes the ledger's state, the stored blocks and `ClosedDay`, and would not cover existing blocks. It was not tried.

## Closed

[Header commitments](../feed-proofs.md) replaced the comparison of archives, whose last commit is f09f054. A page without a proof now always needs f + 1 replicas.
