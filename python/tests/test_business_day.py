"""The close of a day, statements and restricted keys, through the package and the HTTP API."""

import datetime
import json
import os
import struct
import subprocess

import http_terminal
import pytest
from local_cluster import INITIAL_BALANCE, TEST_TIMEOUT_S, wait_until
from test_http_api import Api

import wulan


@pytest.fixture(scope="module")
def admin(network):
    key = wulan.read_key(network.directory / "bank-0/admin.key")
    return wulan.Client(network.cluster, key, timeout_s=TEST_TIMEOUT_S)


@pytest.fixture(scope="module")
def closed_day(network, admin, tmp_path_factory):
    """Day 1, in which account 0-1 pays 70 to bank 1 and gets 20 back."""
    admin.submit_request(admin.sign_transfer("0-1", "1-1", 70, b"\xff", reference="INV-1"))
    payee = network.create_client(1)
    payee.submit_request(payee.sign_transfer("1-1", "0-1", 20))
    directory = tmp_path_factory.mktemp("proposal")
    paths = network.create_approved_proposal(directory, "close-day", "--day", "1")
    proposal, *approvals = [path.read_text() for path in paths]
    alone = admin.submit_request(admin.sign_proposal(proposal, approvals[:1] * 3))
    assert alone.code == "insufficient_approvals"
    assert admin.submit_request(admin.sign_proposal(proposal, approvals)).status == "settled"
    for replica in range(4):
        api = Api(network, replica=replica, role="admin")
        wait_until(lambda api=api: "closed_day" in api.send_query(b"\x07" + struct.pack("<I", 1)))
    return admin.read_closed_day(1)


def test_the_positions_of_a_day_verify_offline(network, closed_day):
    assert network.cluster.verify_closed_day(closed_day.to_json()).positions == [-50, 50, 0, 0]
    with pytest.raises(wulan.InvalidReceiptError):
        network.cluster.verify_closed_day(closed_day.to_json().replace('"-50","50"', '"-5","5"'))
    with pytest.raises(wulan.RefusedError, match="not_authorized"):
        network.create_client().read_closed_day(1)


def test_a_statement_verifies_in_python_and_on_the_command_line(
    network, admin, closed_day, tmp_path
):
    statement = network.cluster.verify_statement(admin.export_statement("0-1", day=1).to_json())
    assert (statement.account, statement.day) == ("0-1", 1)
    assert statement.opening_balance == statement.closing_balance + 50 == INITIAL_BALANCE
    rows = [(row.amount, row.reference, row.remittance) for row in statement.list_rows()]
    assert rows == [(70, "INV-1", b"\xff"), (20, None, b"")]
    (tmp_path / "day.json").write_text(statement.to_json())
    arguments = ["verify-statement", tmp_path / "day.json", "--genesis", network.genesis_path]
    subprocess.run([os.environ["WULAN_BINARY"], *arguments], check=True)
    with pytest.raises(wulan.InvalidReceiptError, match="has 0 rows"):
        network.cluster.verify_statement(json.dumps(json.loads(statement.to_json()) | {"rows": []}))

    start = datetime.datetime(2020, 1, 1, tzinfo=datetime.timezone.utc)
    assert admin.export_statement(0, start=start, end=start).list_rows() == []
    with pytest.raises(ValueError, match="time zone"):
        admin.export_statement(0, start=start.replace(tzinfo=None))


def test_two_replicas_sign_the_same_summary_over_http(network, admin, closed_day):
    query = b"\x08\x00" + http_terminal.encode_account("0-1") + b"\x00" + struct.pack("<I", 1)
    statement = json.loads(admin.export_statement("0-1", day=1).to_json())
    statement["certificate"]["signatures"] = []
    for replica in (2, 3):
        api, progress, answer = Api(network, replica=replica), b"\x00", {}
        while "summary" not in answer:
            answer = api.send_query(query + progress)
            assert answer.get("code") in (None, "undecided")
            if "progress" in answer:
                progress = b"\x01" + bytes.fromhex(answer["progress"])
        assert answer["summary"]["value"] == statement["certificate"]["summary"]
        statement["certificate"]["signatures"].append([replica, answer["summary"]["signature"]])
    network.cluster.verify_statement(json.dumps(statement))


def test_an_enrolled_key_has_its_permissions(network, admin, closed_day):
    key = wulan.Key(os.urandom(32))
    enrolment = key.request_enrolment(network.cluster, 0)
    request = admin.sign_enrolment(enrolment, accounts=range(5, 7), max_amount=10)
    assert admin.submit_request(request).status == "settled"
    for replica in range(4):
        api = Api(network, replica=replica, role="admin")
        wait_until(lambda api=api: len(api.send_query(b"\x09\x00" + bytes(8))["rows"]) == 2)
    assert admin.list_terminals()[1] == wulan.TerminalRow(key.public_key, False, range(5, 7), 10)
    client = wulan.Client(network.cluster, key)
    requests = [
        client.sign_transfer(account, "0-9", amount)
        for account, amount in [("0-6", 10), ("0-6", 11), ("0-7", 1)]
    ]
    codes = [result.code for result in client.submit_requests(requests)]
    assert codes == [None, "amount_limit_exceeded", "not_authorized"]
    assert admin.list_accounts()[1] == wulan.AccountRow("0-1", INITIAL_BALANCE - 50, False)
    assert admin.list_caps()[1] == wulan.CapRow(1, None, 2, 0)
