"""Open bugs. Each test is expected to fail at its last assertion, and at no other."""

import dataclasses
import http.client
import json
import shutil

import pytest
from hub import Hub, read_final_statuses, run_gateway, run_hub_cluster
from iso_messages import format_pacs_008
from local_cluster import TEST_TIMEOUT_S, create_cluster, run_cluster, wait_until
from test_encryption_keys import replace_keys, wait_for_directories
from test_http_api import Api
from test_originals import ENQUIRY, format_about, format_ids, format_return, format_returns

import wulan

INSTANT_LIFETIME_S = 5


def mark_known_issue(bug, message, is_strict=True):
    """Expect an assertion with `message` to fail. Any other failure fails the test."""
    raises = pytest.RaisesExc(AssertionError, match=f"^{message}")
    return pytest.mark.xfail(strict=is_strict, raises=raises, reason=f"{bug}: {message}")


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with run_hub_cluster(tmp_path_factory.mktemp("cluster"), INSTANT_LIFETIME_S) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def hubs(network):
    return [Hub(url) for url in network.gateway_urls]


@mark_known_issue("B814", "the return took the later of two matching credits", is_strict=False)
def test_a_return_that_matches_two_credits_does_not_take_the_later_one(tmp_path):
    """The bug does not show if the gateway searches replicas that lag behind the later credit."""
    # With this lifetime, bank 0 can reuse a reference after a second instead of a week.
    references = {"window_us": 10**6, "capacity": 1_000}
    with run_hub_cluster(tmp_path / "cluster", 1, references=references) as network:
        limits = ["--window-minutes", 2 * 24 * 60, "--capacity", 1_000]
        network.submit_proposal(tmp_path, "reference-limits", "--bank", 1, *limits)
        client, positions = network.create_client(), set()

        def has_settled_twice():
            result = client.submit_request(client.sign_transfer("0-5", "1-5", 100, reference="T"))
            assert result.status == "settled"
            positions.add(result.receipt.position)
            return len(positions) == 2

        wait_until(has_settled_twice)
        later = "{}:{}".format(*max(positions))
        payer, payee = map(Hub, network.gateway_urls[:2])
        enquiry = format_about(ENQUIRY, format_ids(transaction="T"), payer=0)
        wait_until(lambda: payee.post_message(enquiry)[0].findtext("{*}ClrSysRef") == later)
        message = format_returns(format_return(format_ids(transaction="T"), return_id="R"))
        is_settled = read_final_statuses(payee, message) == ["ACSC"]
        original = is_settled and payer.find_event("return", "T").get("original")
    assert original != later, "the return took the later of two matching credits"


@mark_known_issue("B1007", "the changed transaction is a repeat")
def test_a_changed_attribute_is_a_conflict(hubs):
    def deliver_payment(beneficiary):
        split = f'<Split xmlns="urn:example:split" beneficiary="{beneficiary}"/>'
        data = f"<SplmtryData><Envlp>{split}</Envlp></SplmtryData></CdtTrfTxInf>"
        message = format_pacs_008((2, "1")).replace("</CdtTrfTxInf>", data)
        return read_final_statuses(hubs[0], message)

    assert deliver_payment("Alice") == ["ACSC"]
    statuses = deliver_payment("Bob")
    assert statuses != ["ACSC"], "the changed transaction is a repeat"
    assert statuses == ["RJCT AM05"]


def pay_with_invalid_envelope(network, account, reference):
    api = Api(network)
    encrypt_text = api.signer.encrypt_text

    def encrypt_and_damage(*arguments):
        data, tag = encrypt_text(*arguments)
        return data[:-1] + bytes([data[-1] ^ 1]), tag

    api.signer.encrypt_text = encrypt_and_damage
    request = api.signer.sign_transfer("0-1", account, 1, reference, "12 chairs")
    assert api.send_json("/v1/requests", {"request": request})["status"] == "settled"


@mark_known_issue("B872", "an invalid envelope looks like a missing key")
def test_the_event_of_an_invalid_envelope_differs_from_that_of_a_missing_key(network, hubs):
    def read_event(hub):
        event = hub.find_event("payment", "ENVELOPE")
        assert event.get("content") not in ("message", "substitute")
        return event.attrib

    pay_with_invalid_envelope(network, "1-1", "ENVELOPE")
    with_key = read_event(hubs[1])
    (network.directory / "bank-1/reading.key").unlink()
    replace_keys(network, 1, ["reading"])
    wait_for_directories(network)
    with run_gateway(network, bank=1) as url:
        without_key = read_event(Hub(url))
    assert with_key != without_key, "an invalid envelope looks like a missing key"


@mark_known_issue("B872", "an invalid envelope looks like a missing key")
def test_the_row_of_an_invalid_envelope_differs_from_that_of_a_missing_key(network, tmp_path):
    pay_with_invalid_envelope(network, "3-1", "A")
    key_path = shutil.copy(network.directory / "bank-3/terminal.key", tmp_path)
    keyless = wulan.Client(wulan.read_cluster(network.genesis_path), wulan.read_key(key_path))

    def read_row(client):
        wait_until(lambda: client.read_statement("3-1").rows)
        (row,) = client.read_statement("3-1", with_remittances=True).rows
        assert row.is_unreadable
        # Two reads can have different signers.
        return dataclasses.replace(row, receipt=None)

    rows = [read_row(client) for client in (network.create_client(3), keyless)]
    assert rows[0] != rows[1], "an invalid envelope looks like a missing key"


@mark_known_issue("B869", "the plaintext payment has settled", is_strict=False)
def test_a_replica_that_was_cut_off_orders_no_plaintext(tmp_path, monkeypatch):
    """The bug shows only if replica 0 admits the request before it executes the requirement."""
    create_cluster(tmp_path / "cluster", is_encrypted=False)
    with run_cluster(tmp_path / "cluster") as network:
        api = Api(network)
        monkeypatch.setenv("WULAN_REPLICA", "1")
        with network.pause_replicas(0):
            for bank in range(4):
                admin_path = network.directory / f"bank-{bank}/admin.key"
                network.run_command("admin", "publish-keys", key_path=admin_path)
            network.submit_proposal(tmp_path, "require-encryption")
            body = {"request": api.signer.sign_transfer("0-1", "1-1", 1, "A", "salary")}
            connection = http.client.HTTPConnection(api.address, timeout=TEST_TIMEOUT_S)
            connection.request("POST", "/v1/requests?timeout_ms=10000", json.dumps(body))
        with connection.getresponse() as response:
            result = json.load(response)
        assert result.get("status") != "settled", "the plaintext payment has settled"
