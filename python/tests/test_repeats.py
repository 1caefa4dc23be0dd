"""A repeat of a paid reference, through the HTTP API, the package and the command line."""

import json
import os
import subprocess
import time
import unicodedata
from unittest import mock

import pytest
from test_http_api import Api

import wulan
from wulan import Status

# An expired request is ordered, and gets a receipt, for this long.
GENESIS_PARAMETERS = {"duplicate_grace_us": 600 * 10**6}


def run_command(network, *arguments):
    process = subprocess.run(network.create_command(*arguments), capture_output=True, check=False)
    return process.returncode, json.loads(process.stdout)


def send_transfer(api, *fields):
    return api.send_json("/v1/requests", {"request": api.signer.sign_transfer(*fields)})


def sign_expired_transfer(api, *fields):
    with mock.patch("time.time_ns", return_value=time.time_ns() - 120 * 10**9):
        return wulan.Request.from_bytes(bytes.fromhex(api.signer.sign_transfer(*fields)))


def test_an_expired_repeat_yields_the_first_result_or_is_not_final(network):
    api, client = Api(network), network.create_client()
    first = client.submit_request(client.sign_transfer("0-1", "1-1", 7, "x", reference="PAID"))
    repeat = sign_expired_transfer(api, "0-1", "1-1", 7, "PAID", "x")

    reply = api.send_json("/v1/requests", {"request": repeat.to_bytes().hex()})
    assert (reply["status"], reply["code"], reply.get("receipt")) == ("unknown", "expired", None)
    result = client.submit_request(repeat)
    assert (result.status, result.is_repeat) == (Status.SETTLED, True)
    assert (result.receipt.position, result.receipt.remittance) == (first.receipt.position, b"x")
    lookup = client.look_up(repeat.id)
    assert (lookup.is_final, lookup.code) == (False, "expired")
    exit_code, output = run_command(network, "lookup", repeat.id)
    assert (exit_code, output["code"]) == (5, "expired")

    other_amount = client.submit_request(sign_expired_transfer(api, "0-1", "1-1", 8, "PAID", "x"))
    assert (other_amount.status, other_amount.code) == (Status.UNKNOWN, "expired")
    assert network.read_credit("1-1") == 7


def test_the_expiry_of_a_transfer_without_a_reference_is_final(network):
    api = Api(network)
    request = sign_expired_transfer(api, "0-2", "1-2", 7)
    reply = api.send_json("/v1/requests", {"request": request.to_bytes().hex()})
    assert (reply["status"], reply["code"]) == ("rejected", "expired")
    assert network.create_client().submit_request(request).status is Status.NEVER_EXECUTED


def test_the_receipt_of_a_repeat_is_no_second_credit(network, tmp_path):
    first, repeat = (send_transfer(Api(network), "0-3", "1-3", 7, "TWICE") for _ in range(2))
    assert (first.get("is_repeat"), repeat["is_repeat"]) == (None, True)
    texts = [json.dumps(reply["receipt"]) for reply in (first, repeat)]
    receipts = [network.cluster.verify_receipt(text) for text in texts]
    assert [receipt.is_repeat for receipt in receipts] == [False, True]
    assert receipts[1].position == receipts[0].position

    (path := tmp_path / "repeat.json").write_text(texts[1])
    command = [os.environ["WULAN_BINARY"], "verify-receipt", path, "--json"]
    command += ["--genesis", network.genesis_path]
    process = subprocess.run(command, capture_output=True, check=False)
    output = json.loads(process.stdout)
    assert (process.returncode, output["status"]) == (8, "already_settled")
    assert output["first_position"] == repeat["first_position"]


@pytest.mark.parametrize(
    ("paid", "queried"),
    [
        ("Mu\u0308ller-1", "Mu\u0308ller-1"),
        ("Mu\u0308ller-2", "M\u00fcller-2"),
        ("\u00fc" * 35, unicodedata.normalize("NFD", "\u00fc" * 35)),
        ("A\u00a0B\u200bC", "A\u00a0B\u200bC"),
    ],
)
def test_every_accepted_reference_can_be_looked_up(network, paid, queried):
    assert send_transfer(Api(network), "0-4", "1-4", 1, paid)["status"] == "settled"
    assert network.create_client().look_up_reference(queried).reference == paid
    exit_code, output = run_command(network, "lookup", "--reference", queried)
    assert (exit_code, output["reference"]) == (0, paid)


def test_a_waiting_request_is_renewed_only_if_no_copy_can_exist(network):
    client = network.create_client()
    inherited = client.sign_transfer("0-5", "1-5", 1)
    if (process_id := os.fork()) == 0:
        os._exit(0)
    os.waitpid(process_id, 0)
    stored, logged, private = (client.sign_transfer("0-5", "1-5", 1) for _ in range(3))
    stored_bytes, logged_id = stored.to_bytes(), logged.id
    time.sleep(3.1)  # Over a tenth of the validity.
    submitted_at = time.time_ns() // 1_000
    results = client.submit_requests([inherited, stored, logged, private, private])
    are_renewed = [int(result.request_id.split(":")[1]) >= submitted_at for result in results]
    assert are_renewed == [False, False, False, True, True]
    assert (stored.to_bytes(), logged.id) == (stored_bytes, logged_id)
    assert private.id == results[-1].receipt.request_id
    assert network.read_credit("1-5") == 4


def test_an_equal_settlement_is_the_result_only_of_a_request_that_repeated_it(network):
    client = network.create_client()
    first, second = (client.sign_transfer("0-6", "1-6", 900, reference="RENT") for _ in range(2))
    text = client.submit_request(first).receipt.to_json()
    with pytest.raises(wulan.InvalidReceiptError):
        network.cluster.verify_receipt(text, second)
    assert client.submit_request(second).is_repeat
    assert network.cluster.verify_receipt(text, second).reference == "RENT"


def test_an_older_enrolment_is_not_renewed_past_a_later_restriction(network):
    admin = wulan.Client(network.cluster, wulan.read_key(network.directory / "bank-0/admin.key"))
    key = wulan.Key(os.urandom(32))
    enrolment = key.request_enrolment(network.cluster, 0)
    older = admin.sign_enrolment(enrolment, max_amount=1_000)
    assert admin.submit_request(admin.sign_enrolment(enrolment, max_amount=0)).status == "settled"
    time.sleep(3.1)  # Over a tenth of the validity.
    assert admin.submit_requests([older])[0].code in ("superseded", "expired")
    client = wulan.Client(network.cluster, key)
    assert client.submit_request(client.sign_transfer("0-7", "1-7", 1)).status != "settled"


def test_a_lookup_by_another_spelling_of_the_id_is_no_repeat(network):
    client = network.create_client()
    result = client.submit_request(client.sign_transfer("0-8", "1-8", 1))
    lookup = client.look_up(result.request_id.upper())
    assert (lookup.request_id, lookup.is_repeat) == (result.request_id, False)
