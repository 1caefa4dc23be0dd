"""The checker rejects a feed's page that omits a row, and a running hash that lacks one."""

import copy
from dataclasses import replace

from .feeds import find_page_error
from .operations import Account, Transfer
from .promises import check_feeds
from .receipts import SETTLED, Position
from .tampering import TamperedRun


def test_rejects_a_page_without_its_first_row_or_block(tampered: TamperedRun) -> None:
    _, bank, start, page = next(
        read for read in tampered.history.feed_reads if read.start.height and read.page.blocks[1:]
    )
    assert find_page_error(tampered.genesis, page, bank, start) is None
    for blocks in (page.blocks[1:], (page.blocks[0][1:], *page.blocks[1:]), ()):
        assert find_page_error(tampered.genesis, replace(page, blocks=blocks), bank, start)
    assert "does not begin" in str(find_page_error(tampered.genesis, page, bank, Position(0, 0)))
    assert "feeds_root" in str(find_page_error(tampered.genesis, page, bank ^ 1, start))


def test_rejects_a_settlement_that_a_proven_page_lacks(tampered: TamperedRun) -> None:
    _, bank, _, page = next(read for read in tampered.history.feed_reads if read.page.blocks[2:])
    height = page.blocks[1][0].position.height
    entry = tampered.append_request(Transfer(Account(bank, 0), Account(bank, 1), 1), SETTLED)
    tampered.append_receipt(entry, replace(tampered.create_next_header(), height=height))
    assert f"feed of bank {bank} differs" in tampered.find_violations("feeds")


def test_rejects_a_row_of_other_banks_in_the_load(tampered: TamperedRun) -> None:
    history = tampered.history
    read, row = next(
        (read, row)
        for read in history.feed_reads
        for row in read.page.list_rows()
        if row.entry.request_digest not in history.requests
    )
    account = Account(read.bank ^ 1, 0)
    row = replace(row, entry=replace(row.entry, operation=Transfer(account, account, 1)))
    page = replace(read.page, blocks=(*read.page.blocks, (row,)))
    forged_history = copy.copy(history)
    forged_history.feed_reads = [read._replace(page=page)]
    assert any("has the foreign" in message for message in check_feeds(forged_history))
