"""The checker rejects a doctored record for each promise, and for the right reason."""

from dataclasses import replace

import pytest

from .conftest import LIARS, Run
from .doctoring import DoctoredRun
from .encoding import encode_list
from .history import History
from .operations import Account, ReadBalance, Transfer, encode_account
from .promises import collect_statement_rows
from .receipts import (
    EXPIRED,
    SETTLED,
    Entry,
    Outcome,
    OutcomeKind,
    Rejection,
    encode_receipt,
    encode_row,
)
from .record import EventKind

UNKNOWN_ACCOUNT = Outcome(OutcomeKind.REJECTED, Rejection.UNKNOWN_ACCOUNT)


@pytest.fixture(scope="module")
def history(run: Run) -> History:
    return History(run.record, LIARS)


@pytest.fixture
def doctored(run: Run, history: History) -> DoctoredRun:
    return DoctoredRun(run, history)


def append_harmless_request(doctored: DoctoredRun, age_us: int = 0) -> Entry:
    return doctored.append_request(ReadBalance(Account(0, 1 << 30)), UNKNOWN_ACCOUNT, age_us)


def get_accounts(doctored: DoctoredRun) -> list[Account]:
    return sorted(collect_statement_rows(doctored.history))


def test_accepts_consistent_forgery(doctored: DoctoredRun) -> None:
    """The tests below fail because of their change, and not because of how they forge."""
    doctored.append_receipt(append_harmless_request(doctored))
    for promise in ("signatures", "durability", "linearizability", "finality", "headers"):
        assert doctored.find_violations(promise) == ""


@pytest.mark.parametrize(
    ("signers", "expected_error"),
    [((0,), "fewer than f + 1"), ((1, 1), "not strictly increasing"), ((0, 4), "member 4")],
)
def test_rejects_wrong_signers(
    doctored: DoctoredRun, signers: tuple[int, ...], expected_error: str
) -> None:
    entry = append_harmless_request(doctored)
    receipt = doctored.forge_receipt(entry, doctored.create_next_header(), signers)
    doctored.append_event(EventKind.RECEIPT, encode_receipt(receipt))
    assert expected_error in doctored.find_violations("signatures")


def test_rejects_forgery_from_correct_replica(doctored: DoctoredRun) -> None:
    receipt = doctored.forge_receipt(append_harmless_request(doctored), doctored.last_header)
    doctored.append_event(EventKind.RECEIPT, encode_receipt(receipt)[:-64] + bytes(64), False)
    assert "correct replica 0 sent an invalid reply" in doctored.find_violations("signatures")


def test_rejects_lost_request(doctored: DoctoredRun) -> None:
    digest = doctored.find_row("settled").entry.request_digest
    doctored.remove_events(
        lambda event: event.kind == EventKind.FINAL_RECEIPT and digest in event.data
    )
    assert f"{digest.hex()[:12]} (settled" in doctored.find_violations("durability")


def test_rejects_moved_request(doctored: DoctoredRun) -> None:
    entry = doctored.find_row("settled").entry
    doctored.remove_events(
        lambda event: event.kind == EventKind.FINAL_RECEIPT and entry.request_digest in event.data
    )
    doctored.append_receipt(entry)
    assert "lost or moved" in doctored.find_violations("durability")


def test_rejects_statement_with_gap(doctored: DoctoredRun) -> None:
    account = get_accounts(doctored)[0]
    rows = [encode_row(row) for row in collect_statement_rows(doctored.history)[account]]
    del rows[1]
    doctored.append_event(EventKind.STATEMENT, encode_account(account) + encode_list(rows))
    assert "differs from the receipts" in doctored.find_violations("durability")


def test_rejects_wrong_balance(doctored: DoctoredRun) -> None:
    operation = ReadBalance(get_accounts(doctored)[0])
    rows = [row for row in doctored.history.rows if row.entry.operation == operation]
    outcome = Outcome(OutcomeKind.BALANCE, rows[-1].entry.outcome.value + 1)
    doctored.append_receipt(doctored.append_request(operation, outcome))
    assert "BALANCE" in doctored.find_violations("linearizability").partition("model allows")[2]


def test_rejects_settled_overdraft(doctored: DoctoredRun) -> None:
    source, target, *_ = get_accounts(doctored)
    doctored.append_receipt(doctored.append_request(Transfer(source, target, 1 << 40), SETTLED))
    assert "INSUFFICIENT_FUNDS" in doctored.find_violations("linearizability")


def test_rejects_execution_after_expiry(doctored: DoctoredRun) -> None:
    age_us = doctored.genesis.validity_after_us + 1
    doctored.append_receipt(append_harmless_request(doctored, age_us))
    assert "EXPIRED" in doctored.find_violations("linearizability")


def test_rejects_order_against_real_time(doctored: DoctoredRun) -> None:
    earlier_header = doctored.create_next_header()
    doctored.append_receipt(append_harmless_request(doctored))
    doctored.append_receipt(append_harmless_request(doctored, 1), earlier_header)
    assert "was saved before" in doctored.find_violations("linearizability")


def test_rejects_second_execution(doctored: DoctoredRun) -> None:
    doctored.append_receipt(doctored.find_row("settled").entry)
    assert "executed 2 times" in doctored.find_violations("single_execution")


def test_rejects_execution_of_both_bodies(doctored: DoctoredRun) -> None:
    doctored.append_receipt(replace(doctored.find_row("conflict").entry, outcome=SETTLED))
    assert "executed 2 times" in doctored.find_violations("single_execution")


@pytest.mark.parametrize(
    ("first_outcome", "later_outcome"),
    [("insufficient_funds", SETTLED), ("conflict", SETTLED), ("settled", EXPIRED)],
)
def test_rejects_contradicted_outcome(
    doctored: DoctoredRun, first_outcome: str, later_outcome: Outcome
) -> None:
    doctored.append_receipt(replace(doctored.find_row(first_outcome).entry, outcome=later_outcome))
    assert "contradicting outcomes" in doctored.find_violations("finality")


def test_rejects_contradicted_absence(doctored: DoctoredRun) -> None:
    request_id = doctored.find_row("settled").entry.id
    doctored.append_absence(request_id, min(LIARS))
    assert doctored.find_violations("finality") == ""
    doctored.append_absence(request_id, 1)
    assert "members [1] signed the absence" in doctored.find_violations("finality")


def test_rejects_second_header_at_one_height(doctored: DoctoredRun) -> None:
    doctored.append_receipt(append_harmless_request(doctored), doctored.last_header)
    assert "two headers at one height" in doctored.find_violations("headers")


def test_rejects_second_protocol_in_one_epoch(doctored: DoctoredRun) -> None:
    doctored.append_receipt(append_harmless_request(doctored))
    header = doctored.create_next_header()
    header = replace(header, protocol=(header.protocol + 1) % 6)
    doctored.append_receipt(append_harmless_request(doctored, 1), header)
    assert "two protocols in epoch" in doctored.find_violations("headers")


def test_rejects_wrong_parent(doctored: DoctoredRun) -> None:
    header = replace(doctored.create_next_header(), parent=bytes(32))
    doctored.append_receipt(append_harmless_request(doctored), header)
    assert "parent is not the digest" in doctored.find_violations("headers")


def test_rejects_failed_audit(doctored: DoctoredRun) -> None:
    doctored.audits["replica-9"] = {"status": "invalid"}
    assert "replica-9" in doctored.find_violations("audit")


def test_rejects_audits_that_end_early(doctored: DoctoredRun) -> None:
    last_height = doctored.last_header.height - 1
    doctored.audits = {
        name: audit | {"last_height": last_height} for name, audit in doctored.audits.items()
    }
    assert "none of 4 audits passed" in doctored.find_violations("audit")


def test_rejects_empty_record(doctored: DoctoredRun) -> None:
    doctored.events.clear()
    assert "settled=0 is below the minimum" in doctored.find_violations("coverage")


def test_rejects_unresolved_request(doctored: DoctoredRun) -> None:
    append_harmless_request(doctored)
    assert "neither a receipt nor f + 1 absences" in doctored.find_violations("coverage")


def test_rejects_record_without_final_balances(doctored: DoctoredRun) -> None:
    source, target, *_ = get_accounts(doctored)
    doctored.append_receipt(doctored.append_request(Transfer(source, target, 1), SETTLED))
    assert "no balance read after the last transfer" in doctored.find_violations("coverage")
