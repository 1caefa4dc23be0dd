"""Deliveries of a message after the end of a lifetime."""

import datetime
import re
import time
import uuid

import pytest
from iso_messages import ACCOUNT_MAP, format_pacs_004, format_pacs_008, read_fields

LIFETIME_S = 3
LIMITS = {"window_us": LIFETIME_S * 10**6, "capacity": 1_000}
GENESIS_PARAMETERS = {
    "currency": {"code": "EUR", "exponent": 2},
    "references": LIMITS,
    "instant_references": LIMITS,
}


@pytest.fixture
def pay_text(network, tmp_path):
    (tmp_path / "map.csv").write_text(ACCOUNT_MAP)

    def pay_at_new_path(bank, text):
        path = tmp_path / f"{uuid.uuid4()}.xml"
        path.write_text(text)
        report = network.create_client(bank).pay_message(path, account_map=tmp_path / "map.csv")
        (result,) = report.transactions
        status = {"settled": "ACSC", "rejected": "RJCT"}.get(result.status, "PDNG")
        assert read_fields(report.status_report_path, "TxInfAndSts", "TxSts") == [(status,)]
        return result

    return pay_at_new_path


def wait_for_expiry(network):
    time.sleep(LIFETIME_S + 2)
    # An ordered read advances the ledger time.
    network.read_credit("0-1")


def settle_first(pay_number, numbers):
    """On a slow machine a payment can miss its lifetime."""
    attempts = map(pay_number, numbers)
    return next((text, result) for text, result in attempts if result.status == "settled")


def test_an_expired_instant_payment_gets_its_first_result(network, pay_text):
    def pay_instantly(number):
        elements = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>"
        elements += f"<AccptncDtTm>{datetime.datetime.now(datetime.UTC).isoformat()}</AccptncDtTm>"
        text = format_pacs_008((number, "1")).replace("<ChrgBr>", elements + "<ChrgBr>")
        return text, pay_text(0, text)

    text, first = settle_first(pay_instantly, range(10))
    credit = network.read_credit("1-1")
    wait_for_expiry(network)
    assert pay_text(0, text.replace("M&amp;1", "M2")).position == first.position
    assert pay_text(0, text.replace(">Creditor<", ">Other<")).status != "settled"
    unsent = pay_text(0, text.replace("<UETR>abc", "<UETR>abd"))
    assert (unsent.status, unsent.code) == ("unknown", "payment_expired")
    # A hub may resend with a new acceptance time, which would still be within its lifetime.
    resent_at = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=LIFETIME_S)
    resent = pay_text(0, re.sub("(?<=<AccptncDtTm>)[^<]*", resent_at.isoformat(), text))
    assert resent.position == first.position or resent.status == "unknown", resent
    assert network.read_credit("1-1") == credit


def test_a_settled_return_stays_settled_after_its_window(network, pay_text):
    def return_new_credit(number):
        pay_text(0, format_pacs_008((number, "5")))
        text = format_pacs_004(f"R{number}", number, "1").replace("closed", "invoice 7")
        return text, pay_text(1, text)

    text, first = settle_first(return_new_credit, range(100, 110))
    wait_for_expiry(network)
    assert pay_text(1, text.replace("invoice 7", "invoice 8")).code == "reference_conflict"
    assert pay_text(1, text.replace("invoice 7", "invoice\n  7")).position == first.position


def test_a_late_return_stays_rejected_whatever_credit_it_names(network, pay_text):
    credit_text, text = format_pacs_008((200, "1")), format_pacs_004("LATE", 200, "1")
    position = pay_text(0, credit_text).position
    wait_for_expiry(network)
    assert pay_text(1, text).code == "return_window_ended"
    assert pay_text(0, credit_text.replace("M&amp;1", "M2")).position == position
    pay_text(0, format_pacs_008((201, "1")))
    credit = network.read_credit("1-1")
    for _ in range(2):
        assert pay_text(1, format_pacs_004("LATE", 201, "1")).code == "reference_conflict"
        assert pay_text(1, text).code == "return_window_ended"
    assert network.read_credit("1-1") == credit
