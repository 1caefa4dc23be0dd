"""The checker rejects a tampered record of a key replacement, a day or a restricted key."""

from dataclasses import replace

import pytest

from .conftest import BYZANTINE_MEMBERS, SCHEDULE
from .days import compute_summary_digest, encode_summary
from .encoding import compute_hash, derive_lab_signer, encode_bytes, encode_integer, encode_list
from .operations import Account, CloseDay, Proposal, ReadBalance
from .receipts import (
    APPLIED,
    SETTLED,
    Outcome,
    encode_certificate,
    encode_receipt,
    encode_signature,
)
from .record import EventKind
from .tampering import UNKNOWN_ACCOUNT, TamperedRun


def append_signing_key_change(tampered: TamperedRun, bank: int) -> None:
    member = replace(
        tampered.genesis.members[bank], signing_key=derive_lab_signer("signing", bank, 1).public_key
    )
    identity = b"".join(member.get_keys()) + 2 * encode_bytes(member.client_address.encode())
    update = b"\x00" + encode_integer(bank, 2) + identity + bytes(8)
    change = encode_integer(2, 4) + encode_integer(3, 4) + encode_list([update]) + bytes(32)
    header = tampered.create_next_header()
    header = replace(header, ends_epoch=True, decision_digest=compute_hash("key-change", change))
    receipt = tampered.forge_receipt(tampered.history.rows[0].entry, header)
    tampered.append_event(EventKind.KEY_CHANGE, change + encode_certificate(receipt.certificate))


def test_rejects_key_change_without_a_proposal(tampered: TamperedRun) -> None:
    append_signing_key_change(tampered, bank=0)
    assert tampered.find_violations("signatures") == ""
    assert "certified keys of bank 0" in tampered.find_violations("key_changes")


def test_rejects_replacement_that_is_not_certified(tampered: TamperedRun) -> None:
    tampered.remove_events(lambda event: event.kind == EventKind.KEY_CHANGE)
    assert "certified keys of bank 3" in tampered.find_violations("key_changes")


def test_rejects_new_receipt_of_a_retired_signing_key(tampered: TamperedRun) -> None:
    append_signing_key_change(tampered, bank=0)
    tampered.append_receipt(tampered.append_harmless_request())
    assert "signature of member 0 is invalid" in tampered.find_violations("signatures")


def test_rejects_entry_of_a_retired_admin_key(tampered: TamperedRun) -> None:
    bank = SCHEDULE.key_replacement.bank
    operation = ReadBalance(Account(bank, 1 << 30))
    tampered.append_receipt(tampered.append_request(operation, UNKNOWN_ACCOUNT, bank=bank))
    assert "allows no entry" in tampered.find_violations("linearizability")


@pytest.mark.parametrize(
    ("rejection", "outcome"),
    [
        ("insufficient_approvals", APPLIED),
        ("already_applied", APPLIED),
        ("amount_limit_exceeded", SETTLED),
    ],
)
def test_rejects_effect_of_a_request_that_must_be_rejected(
    tampered: TamperedRun, rejection: str, outcome: Outcome
) -> None:
    row = tampered.find_row(rejection)
    receipts = tampered.history.receipt_events[row]
    tampered.remove_events(lambda event: event in receipts)
    header = replace(tampered.create_next_header(), ledger_time=row.ledger_time)
    tampered.append_receipt(replace(row.entry, outcome=outcome), header)
    assert rejection.upper() in tampered.find_violations("linearizability")
    assert ("closes day 3 again" in tampered.find_violations("days")) == (
        rejection == "already_applied"
    )


def test_rejects_close_before_its_earliest_time(tampered: TamperedRun) -> None:
    proposal = tampered.find_row("close_too_early").entry.operation
    operation = replace(proposal, action=CloseDay(4, tampered.last_header.ledger_time + 1))
    tampered.append_receipt(tampered.append_request(operation, APPLIED))
    assert "CLOSE_TOO_EARLY" in tampered.find_violations("linearizability")


@pytest.mark.parametrize(
    ("positions", "certified_positions", "promise", "expected_error"),
    [
        ([1, 0, 0, 0], [1, 0, 0, 0], "days", "positions of day 4 sum to 1"),
        ([0, 0, 0, 0], [1, 0, 0, 0], "signatures", "do not match summary_digest"),
    ],
)
def test_rejects_wrong_positions(
    tampered: TamperedRun,
    positions: list[int],
    certified_positions: list[int],
    promise: str,
    expected_error: str,
) -> None:
    claimed, certified = (
        encode_list([encode_integer(value, 16) for value in values])
        for values in (positions, certified_positions)
    )
    entry = tampered.append_request(Proposal(CloseDay(4), 0, 0), APPLIED)
    salt = bytes(32)
    summary = bytes(84) + compute_hash("positions", encode_list([]) + certified + salt)
    digest = compute_hash("block summary", summary)
    header = replace(tampered.create_next_header(), summary_digest=digest)
    receipt = encode_receipt(tampered.forge_receipt(entry, header))
    data = encode_integer(4, 4) + claimed + encode_list([]) + receipt + b"\x01" + salt + summary
    tampered.append_event(EventKind.CLOSED_DAY, data)
    assert expected_error in tampered.find_violations(promise)


@pytest.mark.parametrize(
    "change",
    [{"closing_balance": 1 << 40}, {"closing_height": 1}, {"rows_digest": bytes(range(32))}],
)
def test_rejects_wrong_summary_of_a_correct_member(tampered: TamperedRun, change: dict) -> None:
    summary = replace(next(iter(tampered.history.summary_signers)), **change)
    digest = compute_summary_digest(tampered.genesis, summary)
    for signer in (*BYZANTINE_MEMBERS, 1):
        assert tampered.find_violations("days") == ""
        signature = derive_lab_signer("signing", signer).sign_digest(digest)
        data = encode_summary(summary) + encode_signature(signer, signature)
        tampered.append_event(EventKind.SUMMARY, data)
    assert "correct members [1] signed" in tampered.find_violations("days")
