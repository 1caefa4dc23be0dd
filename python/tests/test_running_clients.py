"""Results of clients that keep running, or retry, while keys change or a payment is reserved."""

import datetime
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import create_cluster, run_cluster
from test_encryption_keys import replace_keys
from test_http_api import Api
from test_two_phase import collect_reservations

import wulan

ACCEPTANCE_RULE = {"first_account": 10, "last_account": 19, "timeout_us": 300_000_000}


@pytest.fixture
def network(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    parameters = getattr(request, "param", {})
    create_cluster(directory, acceptance_rules={"1": ACCEPTANCE_RULE}, **parameters)
    with run_cluster(directory) as cluster:
        yield cluster


def create_restarted_client(network):
    """It shares no key directory with other clients."""
    return wulan.Client(wulan.read_cluster(network.genesis_path), wulan.read_key(network.key_path))


def list_rows(network, *options):
    key_path = network.directory / "bank-1/terminal.key"
    return network.run_command("feed", 1, *options, key_path=key_path)["rows"]


def test_over_http_a_repeat_with_a_later_date_gets_the_reservation(network):
    api, today = Api(network), datetime.datetime.now(datetime.UTC).date()
    results = [
        api.send_json(
            "/v1/requests",
            {"request": api.signer.sign_transfer("0-1", "1-10", 7, "A", day=str(day))},
        )
        for day in (today - datetime.timedelta(1), today)
    ]
    assert [result["status"] for result in results] == ["reserved"] * 2
    assert results[0]["reservation"] == results[1]["reservation"]


# Under version 5, the client must renew the record after the reservation's end.
@pytest.mark.parametrize("network", [{"rules_version": 5}, {}], indirect=True)
@pytest.mark.parametrize("is_accepted", [True, False])
def test_a_repeat_with_a_later_date_waits_for_an_open_payment(network, is_accepted):
    payer, payee = network.create_client(), network.create_client(1)
    today = datetime.datetime.now(datetime.UTC).date()

    def pay_invoice(date):
        request = payer.sign_transfer("0-1", "1-10", 70, "12 chairs", reference="A", date=date)
        return payer.submit_request(request)

    with ThreadPoolExecutor() as pool:
        first = pool.submit(pay_invoice, today - datetime.timedelta(1))
        (reservation,) = collect_reservations(payee, "1-10", 1)
        repeat = pool.submit(pay_invoice, today)
        time.sleep(2)
        if is_accepted:
            payee.answer_reservations(accept=[reservation.position])
        else:
            payee.answer_reservations(decline={reservation.position: "AC04"})
        results = [first.result(), repeat.result(), pay_invoice(today)]
    expected = ("settled", None) if is_accepted else ("rejected", "declined")
    assert [(result.status, result.code) for result in results] == [expected] * 3
    assert network.read_credit("1-10") == 70 * is_accepted


@pytest.mark.parametrize(("bank", "kind"), [(1, "reading"), (0, "tag")])
def test_stored_requests_get_their_first_receipts_after_a_revocation(network, bank, kind):
    client = network.create_client()
    requests = [client.sign_transfer("0-1", "1-1", 7, "12 chairs", reference=own) for own in "AB"]
    stored = [request.to_bytes() for request in requests]
    positions = [client.submit_request(requests[0]).receipt.position]
    replace_keys(network, bank, [kind], "--revoke")
    positions.append(client.submit_request(requests[1]).receipt.position)
    results = create_restarted_client(network).submit_requests(
        map(wulan.Request.from_bytes, stored)
    )
    assert [result.receipt and result.receipt.position for result in results] == positions


def test_a_running_client_compares_a_repeat_under_a_new_tag_key(network):
    def pay_invoice(client, reference):
        request = client.sign_transfer("0-1", "1-1", 7, "12 chairs", reference=reference)
        return client.submit_request(request)

    running_client = create_restarted_client(network)
    assert pay_invoice(running_client, "A").status == "settled"
    replace_keys(network, 0, ["tag"])
    network.run_command("balance", "0-1")
    first = pay_invoice(create_restarted_client(network), "B")
    repeat = pay_invoice(running_client, "B")
    assert (repeat.status, repeat.receipt.position) == ("settled", first.receipt.position)


def test_a_new_regulator_reads_the_next_payment_of_a_running_client(network, tmp_path):
    client, key_path = network.create_client(), tmp_path / "regulator.key"
    key = network.run_command("keygen", "--reading-key", key_path)["reading_key"]
    client.submit_request(client.sign_transfer("0-1", "1-1", 1, "before", reference="A"))
    network.submit_proposal(tmp_path, "regulator-key", "--public-key", key)
    # Every current replica then has the change.
    time.sleep(5)
    client.submit_request(client.sign_transfer("0-1", "1-1", 1, "after", reference="B"))
    rows = list_rows(network, "--reading-key", key_path)
    assert [row.get("remittance") for row in rows] == [None, "after"]


def test_an_invalid_envelope_differs_from_a_missing_key(network, tmp_path):
    api = Api(network)
    encrypt_text = api.signer.encrypt_text

    def encrypt_and_damage(*arguments):
        data, tag = encrypt_text(*arguments)
        return data[:-1] + bytes([data[-1] ^ 1]), tag

    api.signer.encrypt_text = encrypt_and_damage
    request = api.signer.sign_transfer("0-1", "1-1", 1, "A", "12 chairs")
    assert api.send_json("/v1/requests", {"request": request})["status"] == "settled"
    network.run_command("balance", "1-1", key_path=network.directory / "bank-1/terminal.key")
    network.run_command("keygen", "--reading-key", tmp_path / "other.key")
    rows = list_rows(network) + list_rows(network, "--reading-key", tmp_path / "other.key")
    flags = [(row["is_unreadable"], row.get("has_invalid_envelope")) for row in rows]
    assert flags == [(True, True), (True, None)]


def test_the_receipt_of_a_recall_is_no_payment(network, tmp_path):
    arguments = ["--from", "0-1", "--to", "1-1", "--amount", 7, "--reference", "A"]
    network.run_command("recall", *arguments, "--remittance", "x", "--receipt", tmp_path / "r.json")
    result = network.run_command("verify-receipt", tmp_path / "r.json", exit_code=8)
    assert result["status"] == "recorded"


def test_a_page_refuses_the_end_of_a_period(network):
    result = network.run_command("statement", "0-1", "--all", "--before", "2020-01-01", exit_code=1)
    assert result["error"] == "--before needs --from"


def test_only_the_owner_reads_a_receipt_with_a_decrypted_remittance(network, tmp_path):
    arguments = ["--from", "0-1", "--to", "1-1", "--amount", 1, "--remittance", "Jane's wage"]
    umask = os.umask(0o022)
    try:
        network.run_command("transfer", *arguments, "--receipt", tmp_path / "text.json")
        network.run_command("transfer", *arguments[:-2], "--receipt", tmp_path / "empty.json")
    finally:
        os.umask(umask)
    modes = [(tmp_path / name).stat().st_mode & 0o777 for name in ("text.json", "empty.json")]
    assert modes == [0o600, 0o644]


def test_python_needs_a_block_proof_for_a_receipt_of_retired_keys(network, tmp_path):
    path, proof_path = tmp_path / "receipt.json", tmp_path / "proof.json"
    network.run_command(
        "transfer", "--from", "0-1", "--to", "1-1", "--amount", 1, "--receipt", path
    )
    signer = json.loads(path.read_text())["certificate"]["signatures"][0][0]
    options = ["--bank", signer, "--new-replica-key", tmp_path / "new.key"]
    network.submit_proposal(tmp_path, "replace-keys", *options)
    network.run_command("members")
    network.run_command("balance", "0-1")
    cluster = wulan.read_cluster(network.genesis_path)
    with pytest.raises(wulan.InvalidReceiptError, match="block_proof_json"):
        cluster.verify_receipt(path.read_text())
    network.run_command("verify-receipt", path, "--save-block-proof", proof_path)
    receipt = cluster.verify_receipt(path.read_text(), block_proof_json=proof_path.read_text())
    assert receipt == cluster.verify_receipt(path.read_text(), allow_retired_keys=True)


def test_python_refuses_a_statement_of_retired_keys(network, tmp_path):
    network.submit_proposal(tmp_path, "close-day", "--day", 1)
    text = network.create_client().export_statement("0-1", day=1).to_json()
    network.cluster.verify_statement(text)
    signer = json.loads(text)["certificate"]["signatures"][0][0]
    options = ["--bank", signer, "--new-replica-key", tmp_path / "new.key"]
    (tmp_path / "replacement").mkdir()
    network.submit_proposal(tmp_path / "replacement", "replace-keys", *options)
    network.run_command("members")
    cluster = wulan.read_cluster(network.genesis_path)
    with pytest.raises(wulan.InvalidReceiptError, match="retired keys"):
        cluster.verify_statement(text)
    assert cluster.verify_statement(text, allow_retired_keys=True).day == 1
