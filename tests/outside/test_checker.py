"""The checker rejects a tampered record for each promise, and for the right reason."""

from dataclasses import replace

import pytest

from .client import add_reference
from .conditions import Fault
from .conftest import BYZANTINE_MEMBERS
from .encoding import encode_integer, encode_list
from .genesis import PROTOCOLS
from .operations import Account, ReadBalance, Transfer, encode_account, encode_reference_key
from .payment_promises import compute_service_bound_us
from .promises import collect_statement_rows
from .receipts import (
    EXPIRED,
    SETTLED,
    Outcome,
    OutcomeKind,
    encode_receipt,
    encode_row,
)
from .record import EventKind
from .tampering import TamperedRun


def get_accounts(tampered: TamperedRun) -> list[Account]:
    return sorted(collect_statement_rows(tampered.history))


def test_accepts_consistent_forgery(tampered: TamperedRun) -> None:
    """The tests below fail because of their change, and not because of how they forge."""
    tampered.append_receipt(tampered.append_harmless_request())
    for promise in (
        "signatures",
        "durability",
        "linearizability",
        "finality",
        "headers",
        "references",
    ):
        assert tampered.find_violations(promise) == ""


@pytest.mark.parametrize(
    ("signers", "expected_error"),
    [((0,), "fewer than f + 1"), ((1, 1), "not strictly increasing"), ((0, 4), "member 4")],
)
def test_rejects_wrong_signers(
    tampered: TamperedRun, signers: tuple[int, ...], expected_error: str
) -> None:
    entry = tampered.append_harmless_request()
    receipt = tampered.forge_receipt(entry, tampered.create_next_header(), signers)
    tampered.append_event(EventKind.RECEIPT, encode_receipt(receipt))
    assert expected_error in tampered.find_violations("signatures")


def test_rejects_forgery_from_correct_replica(tampered: TamperedRun) -> None:
    receipt = tampered.forge_receipt(tampered.append_harmless_request(), tampered.last_header)
    tampered.append_event(EventKind.RECEIPT, encode_receipt(receipt)[:-64] + bytes(64), False)
    assert "correct replica 0 sent an invalid reply" in tampered.find_violations("signatures")


def test_rejects_lost_request(tampered: TamperedRun) -> None:
    digest = tampered.find_row("settled").entry.request_digest
    tampered.remove_events(
        lambda event: event.kind == EventKind.FINAL_RECEIPT and digest in event.data
    )
    assert f"{digest.hex()[:12]} (settled" in tampered.find_violations("durability")


def test_rejects_moved_request(tampered: TamperedRun) -> None:
    entry = tampered.find_row("settled").entry
    tampered.remove_events(
        lambda event: event.kind == EventKind.FINAL_RECEIPT and entry.request_digest in event.data
    )
    tampered.append_receipt(entry)
    assert "lost or moved" in tampered.find_violations("durability")


def test_rejects_statement_with_gap(tampered: TamperedRun) -> None:
    account = get_accounts(tampered)[0]
    rows = [encode_row(row) for row in collect_statement_rows(tampered.history)[account]]
    del rows[1]
    tampered.append_event(EventKind.STATEMENT, encode_account(account) + encode_list(rows))
    assert "differs from the receipts" in tampered.find_violations("durability")


def test_rejects_wrong_balance(tampered: TamperedRun) -> None:
    operation = ReadBalance(get_accounts(tampered)[0])
    rows = [row for row in tampered.history.rows if row.entry.operation == operation]
    outcome = Outcome(OutcomeKind.BALANCE, rows[-1].entry.outcome.value + 1)
    tampered.append_receipt(tampered.append_request(operation, outcome))
    assert "BALANCE" in tampered.find_violations("linearizability").partition("model allows")[2]


def test_rejects_settled_overdraft(tampered: TamperedRun) -> None:
    source, target, *_ = get_accounts(tampered)
    tampered.append_receipt(tampered.append_request(Transfer(source, target, 1 << 40), SETTLED))
    assert "INSUFFICIENT_FUNDS" in tampered.find_violations("linearizability")


def test_rejects_execution_after_expiry(tampered: TamperedRun) -> None:
    age_us = tampered.genesis.validity_after_us + 1
    tampered.append_receipt(tampered.append_harmless_request(age_us))
    assert "EXPIRED" in tampered.find_violations("linearizability")


def test_rejects_order_against_real_time(tampered: TamperedRun) -> None:
    earlier_header = tampered.create_next_header()
    tampered.append_receipt(tampered.append_harmless_request())
    tampered.append_receipt(tampered.append_harmless_request(1), earlier_header)
    assert "was saved before" in tampered.find_violations("linearizability")


def test_rejects_second_execution(tampered: TamperedRun) -> None:
    tampered.append_receipt(tampered.find_row("settled").entry)
    assert "executed 2 times" in tampered.find_violations("single_execution")


def test_rejects_execution_of_both_bodies(tampered: TamperedRun) -> None:
    tampered.append_receipt(replace(tampered.find_row("conflict").entry, outcome=SETTLED))
    assert "executed 2 times" in tampered.find_violations("single_execution")


@pytest.mark.parametrize(
    ("first_outcome", "later_outcome"),
    [("insufficient_funds", SETTLED), ("conflict", SETTLED), ("settled", EXPIRED)],
)
def test_rejects_contradicted_outcome(
    tampered: TamperedRun, first_outcome: str, later_outcome: Outcome
) -> None:
    tampered.append_receipt(replace(tampered.find_row(first_outcome).entry, outcome=later_outcome))
    assert "contradicting outcomes" in tampered.find_violations("finality")


def test_rejects_contradicted_absence(tampered: TamperedRun) -> None:
    request_id = tampered.find_row("settled").entry.id
    tampered.append_absence(request_id, min(BYZANTINE_MEMBERS))
    assert tampered.find_violations("finality") == ""
    tampered.append_absence(request_id, 1)
    assert "members [1] signed the absence" in tampered.find_violations("finality")


def test_rejects_second_header_at_one_height(tampered: TamperedRun) -> None:
    tampered.append_receipt(tampered.append_harmless_request(), tampered.last_header)
    assert "two headers at one height" in tampered.find_violations("headers")


def test_rejects_second_protocol_in_one_epoch(tampered: TamperedRun) -> None:
    tampered.append_receipt(tampered.append_harmless_request())
    header = tampered.create_next_header()
    header = replace(header, protocol=(header.protocol + 1) % len(PROTOCOLS))
    tampered.append_receipt(tampered.append_harmless_request(1), header)
    assert "two protocols in epoch" in tampered.find_violations("headers")


def test_rejects_rotation_without_leaderless(tampered: TamperedRun) -> None:
    history, protocol = tampered.history, PROTOCOLS.index("leaderless")
    heights = {header.height for header in history.headers if header.protocol == protocol}
    rows = (row for row in history.rows if row.position.height in heights)
    events = {event for row in rows for event in history.receipt_events[row]}
    tampered.remove_events(lambda event: event in events)
    assert "protocols=6 is below the minimum of 7" in tampered.find_violations("coverage")


def test_rejects_wrong_parent(tampered: TamperedRun) -> None:
    header = replace(tampered.create_next_header(), parent=bytes(32))
    tampered.append_receipt(tampered.append_harmless_request(), header)
    assert "parent is not the digest" in tampered.find_violations("headers")


def test_rejects_failed_audit(tampered: TamperedRun) -> None:
    tampered.audits["replica-9"] = {"status": "invalid"}
    assert "replica-9" in tampered.find_violations("audit")


def test_rejects_audits_that_end_early(tampered: TamperedRun) -> None:
    last_height = tampered.last_header.height - 1
    tampered.audits = {
        name: audit | {"last_height": last_height} for name, audit in tampered.audits.items()
    }
    assert "none of 4 audits passed" in tampered.find_violations("audit")


def test_rejects_empty_record(tampered: TamperedRun) -> None:
    tampered.events.clear()
    assert "settled=0 is below the minimum" in tampered.find_violations("coverage")


def test_rejects_unresolved_request(tampered: TamperedRun) -> None:
    tampered.append_harmless_request()
    assert "neither a receipt nor f + 1 absences" in tampered.find_violations("coverage")


def test_rejects_record_without_final_balances(tampered: TamperedRun) -> None:
    source, target, *_ = get_accounts(tampered)
    tampered.append_receipt(tampered.append_request(Transfer(source, target, 1), SETTLED))
    assert "no balance read after the last transfer" in tampered.find_violations("coverage")


@pytest.mark.parametrize(("extra_amount", "expected"), [(0, "ALREADY_SETTLED"), (1, "CONFLICT")])
def test_rejects_second_settlement_of_a_reference(
    tampered: TamperedRun, extra_amount: int, expected: str
) -> None:
    source, target, *_ = get_accounts(tampered)
    transfer = add_reference(Transfer(source, target, 1), b"INV-1")
    for age_us, amount in enumerate((1, 1 + extra_amount)):
        operation = replace(transfer, amount=amount)
        tampered.append_receipt(tampered.append_request(operation, SETTLED, age_us))
    assert expected in tampered.find_violations("linearizability").partition("model allows")[2]
    assert "b'INV-1' of bank 0 paid 2 times" in tampered.find_violations("references")


def test_rejects_forgotten_reference(tampered: TamperedRun) -> None:
    key, (row,) = next(iter(tampered.history.settlements.items()))
    for height in (row.position.height - 1, row.position.height):
        assert tampered.find_violations("references") == ""
        data = encode_reference_key(key) + encode_integer(height, 8)
        tampered.append_event(EventKind.UNUSED_REFERENCE, data)
    assert "is unused" in tampered.find_violations("references")


def test_rejects_lost_remittance(tampered: TamperedRun) -> None:
    digest = tampered.find_row("settled").entry.request_digest
    tampered.remove_events(
        lambda event: event.kind == EventKind.FINAL_REMITTANCE and digest in event.data
    )
    assert f"remittance of request {digest.hex()[:12]}" in tampered.find_violations("remittances")


def test_rejects_altered_remittance(tampered: TamperedRun) -> None:
    tampered.events = [
        replace(event, data=event.data[:-1] + bytes([event.data[-1] ^ 1]))
        if event.kind == EventKind.FINAL_REMITTANCE
        else event
        for event in tampered.events
    ]
    assert "does not match request_digest" in tampered.find_violations("signatures")
    assert "no replica proved the remittance" in tampered.find_violations("remittances")


def test_rejects_audits_that_leave_payloads_unchecked(tampered: TamperedRun) -> None:
    tampered.audits = {name: {"status": "incomplete"} for name in tampered.audits}
    assert "0 audits passed" in tampered.find_violations("remittances")


def append_probe(tampered: TamperedRun, excess_us: int | None) -> int:
    """Replaces all probes by one that takes `excess_us` over the bound. Returns its start."""
    tampered.remove_events(lambda event: event.kind == EventKind.SENT_PROBE)
    entry = tampered.append_harmless_request()
    probe = tampered.events[-1] = replace(tampered.events[-1], kind=EventKind.SENT_PROBE)
    if excess_us is not None:
        tampered.append_receipt(entry)
        time_us = probe.time_us + compute_service_bound_us(tampered.history) + excess_us
        tampered.events[-1] = replace(tampered.events[-1], kind=EventKind.RECEIPT, time_us=time_us)
    return probe.time_us


def test_rejects_service_beyond_the_bound(tampered: TamperedRun) -> None:
    append_probe(tampered, excess_us=1000)
    assert "took 3801 ms; the bound is 3800 ms" in tampered.find_violations("service")


def test_accepts_service_at_the_bound(tampered: TamperedRun) -> None:
    append_probe(tampered, excess_us=0)
    assert tampered.find_violations("service") == ""


@pytest.mark.parametrize(
    ("crashed_replicas", "delay_us", "is_violation"),
    [
        ((), 0, True),
        ((1,), 0, True),
        ((1, 3), 0, False),
        ((0,), 3_800_000, False),
        ((0,), 3_800_001, True),
    ],
)
def test_rejects_unserved_bank_unless_it_or_more_than_f_are_faulty(
    tampered: TamperedRun, crashed_replicas: tuple[int, ...], delay_us: int, is_violation: bool
) -> None:
    time_us = append_probe(tampered, excess_us=None) + delay_us
    faults = tuple(Fault("crash", replica, time_us, time_us + 1) for replica in crashed_replicas)
    tampered.conditions = replace(tampered.conditions, faults=faults)
    assert ("was not served" in tampered.find_violations("service")) == is_violation


def test_rejects_violation_that_the_lab_found(tampered: TamperedRun) -> None:
    summary = {"check": {"passed": False, "violations": ["Fork at height 7"]}, "epochs": []}
    tampered.conditions = replace(tampered.conditions, summary=summary)
    assert "Fork at height 7" in tampered.find_violations("lab")
    assert "coded_epochs=0 is below the minimum" in tampered.find_violations("coverage")
