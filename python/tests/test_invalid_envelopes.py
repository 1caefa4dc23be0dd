"""A payer's envelope that does not decrypt, as the payee and an outsider see it."""

import json
import shutil

import pytest
from hub import Hub, run_gateway, run_hub_cluster
from local_cluster import wait_until
from test_encryption_keys import replace_keys, wait_for_directories
from test_http_api import Api
from test_known_issues import INSTANT_LIFETIME_S, mark_known_issue

import wulan


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with run_hub_cluster(tmp_path_factory.mktemp("cluster"), INSTANT_LIFETIME_S) as cluster:
        yield cluster


def pay_with_invalid_envelope(network, account, reference):
    api = Api(network)
    encrypt_text = api.signer.encrypt_text

    def encrypt_and_damage(*arguments):
        data, tag = encrypt_text(*arguments)
        return data[:-1] + bytes([data[-1] ^ 1]), tag

    api.signer.encrypt_text = encrypt_and_damage
    request = api.signer.sign_transfer("0-1", account, 1, reference, "12 chairs")
    assert api.send_json("/v1/requests", {"request": request})["status"] == "settled"


def test_the_event_of_an_invalid_envelope_differs_from_that_of_a_missing_key(network):
    def read_event(hub):
        event = hub.find_event("payment", "ENVELOPE")
        assert event.get("content") not in ("message", "substitute")
        return event.attrib

    pay_with_invalid_envelope(network, "1-1", "ENVELOPE")
    with_key = read_event(Hub(network.gateway_urls[1]))
    (network.directory / "bank-1/reading.key").unlink()
    replace_keys(network, 1, ["reading"])
    wait_for_directories(network)
    with run_gateway(network, bank=1) as url:
        without_key = read_event(Hub(url))
    assert with_key == without_key | {"invalid-envelope": "true"} != without_key


def test_the_row_of_an_invalid_envelope_differs_from_that_of_a_missing_key(network, tmp_path):
    pay_with_invalid_envelope(network, "3-1", "A")
    key_path = shutil.copy(network.directory / "bank-3/terminal.key", tmp_path)
    keyless = wulan.Client(wulan.read_cluster(network.genesis_path), wulan.read_key(key_path))

    def read_row(client):
        wait_until(lambda: client.read_statement("3-1").rows)
        (row,) = client.read_statement("3-1", with_remittances=True).rows
        assert row.is_unreadable
        return row

    rows = [read_row(client) for client in (network.create_client(3), keyless)]
    assert [row.has_invalid_envelope for row in rows] == [True, False]


@mark_known_issue("B872", "the payee's receipt shows an outsider no fault")
def test_an_outsider_can_verify_that_an_envelope_is_invalid(network):
    pay_with_invalid_envelope(network, "3-2", "PROOF")
    client = network.create_client(3)
    wait_until(lambda: client.read_statement("3-2").rows)
    (row,) = client.read_statement("3-2", with_receipts=True).rows
    assert row.has_invalid_envelope
    fields = set(json.loads(row.receipt.to_json())) - {"proof", "certificate", "remittance"}
    assert fields, "the payee's receipt shows an outsider no fault"
