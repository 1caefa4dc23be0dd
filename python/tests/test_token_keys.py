"""Terminal and admin keys in SoftHSM."""

import ctypes
import json

import pytest
from local_cluster import MODULE, PIN, TOKEN_OPTIONS
from payment_lists import write_list

import wulan

pytestmark = pytest.mark.usefixtures("token_directory")


@pytest.fixture(scope="module")
def desk_key_path(network, token_directory):
    return network.enrol_token_key(0, token_directory / "desk.key")


def write_private_file(path, text):
    path.touch(0o600)
    path.write_text(text)
    return path


def test_a_token_key_pays_a_file(network, desk_key_path, tmp_path):
    rows = "".join(f"T{index},0-1,1-1,1\n" for index in range(200))
    write_list(tmp_path / "list.csv", "token", "reference,from,to,amount\n" + rows)
    network.run_command("transfer", "--file", tmp_path / "list.csv", key_path=desk_key_path)
    assert network.read_credit("1-1") == 200


def test_the_package_reports_a_lost_token_and_then_recovers(network, desk_key_path):
    client = wulan.Client(network.cluster, wulan.read_key(desk_key_path))
    module = ctypes.CDLL(MODULE)
    assert module.C_Finalize(None) == 0
    with pytest.raises(wulan.SignerError, match="CryptokiNotInitialized"):
        client.sign_transfer("0-2", "1-2", 5)
    with pytest.raises(wulan.SignerError):
        client.read_statement("0-2")
    assert module.C_Initialize(None) == 0
    assert client.submit_request(client.sign_transfer("0-2", "1-2", 5)).status == "settled"


def test_an_admin_key_moves_to_the_token_and_stays_barred(network, tmp_path):
    old_path, new_path = network.directory / "bank-2/admin.key", tmp_path / "admin.key"
    transfer = ["transfer", "--from", "2-1", "--to", "1-3", "--amount", 1, "--reference"]
    network.run_command(*transfer, "A1", key_path=old_path)
    approver = wulan.read_key(network.key_path).public_key
    network.run_command("admin", "bar-payments", "--approver", approver, key_path=old_path)
    assert network.run_command(*transfer, "A1", key_path=old_path)["is_repeat"]
    network.run_command("keygen", "--terminal", new_path, *TOKEN_OPTIONS, "admin-2")
    options = ["--bank", 2, "--new-admin-key", new_path, "--keep-all-terminals"]
    paths = network.create_approved_proposal(tmp_path / "keys", "replace-keys", *options)
    submitter_path = network.directory / "bank-0/admin.key"
    network.run_command("admin", "submit", *paths, "--replica", 2, key_path=submitter_path)
    admin_path = new_path.replace(old_path)

    result = network.run_command(*transfer, "A2", key_path=admin_path, exit_code=3)
    assert result["code"] == "not_authorized"
    paths = network.create_approved_proposal(tmp_path, "issue", "--account", "1-3", "--amount", 9)
    network.run_command("admin", "submit", *paths, key_path=admin_path)
    assert network.read_credit("1-3") == 10


def test_the_package_bars_an_admin_key(network, tmp_path):
    paths = [tmp_path / f"{name}.key" for name in ("desk", "lost", "approver")]
    for path in paths:
        network.run_command("keygen", "--terminal", path)
    desk, lost, approver = map(wulan.read_key, paths)
    admin = wulan.Client(network.cluster, wulan.read_key(network.directory / "bank-3/admin.key"))
    assert admin.submit_request(admin.sign_admin_payment_bar(lost.public_key)).status == "settled"
    assert admin.submit_request(admin.sign_transfer("3-1", "1-4", 1)).code == "not_authorized"
    assert admin.read_balance("3-1").status == "settled"
    enrolment = desk.request_enrolment(network.cluster, 3)
    options = ["approve-enrolment", enrolment, "--max-amount", 5]
    approved = network.run_command("admin", *options, key_path=paths[2])["enrolment"]
    for text in (enrolment, approved):
        assert admin.submit_request(admin.sign_enrolment(text)).code == "insufficient_approvals"
    network.submit_proposal(tmp_path, "approver", "--bank", 3, approver.public_key)
    altered = admin.sign_enrolment(approved.replace("/5/", "/6/"))
    assert admin.submit_request(altered).code == "invalid_signature"
    network.run_command("admin", "enrol", approved, key_path=network.directory / "bank-3/admin.key")
    client = wulan.Client(network.cluster, desk)
    requests = [client.sign_transfer("3-1", "1-4", amount) for amount in (5, 6)]
    assert [item.code for item in client.submit_requests(requests)] == [
        None,
        "amount_limit_exceeded",
    ]


def test_a_new_member_has_its_admin_key_in_the_token(network, tmp_path, monkeypatch):
    monkeypatch.delenv("WULAN_PKCS11_PIN")
    pin_path = write_private_file(tmp_path / "pin", PIN + "\r\n")
    options = ["--name", "new", "--peer-address", "127.0.0.1:1", "--client-address", "127.0.0.1:2"]
    options += ["--pkcs11-pin-file", pin_path, *TOKEN_OPTIONS, "new-admin"]
    member = network.run_command("keygen", "--home", tmp_path, *options)
    assert wulan.read_key(tmp_path / "admin.key").public_key == member["admin_key"]
    assert PIN not in (tmp_path / "admin.key").read_text()
    result = network.run_command("keygen", "--home", tmp_path / "again", *options, exit_code=1)
    assert "already has" in result["error"] and not (tmp_path / "again").exists()
    pin_path.chmod(0o644)
    with pytest.raises(wulan.SignerError, match="mode 644"):
        wulan.read_key(tmp_path / "admin.key")


@pytest.mark.parametrize(
    ("fields", "pin", "expected"),
    [
        ({}, "", "WULAN_PKCS11_PIN"),
        ({}, "incorrect-pin", "refused the PIN"),
        ({"token": "other"}, PIN, 'found 0 tokens with the label "other"'),
        ({"label": "other"}, PIN, 'found 0 private keys with the label "other"'),
        ({"module": "/missing.so"}, PIN, "cannot load the PKCS#11 module /missing.so"),
        ({"pin": PIN}, PIN, "unknown field `pin`"),
    ],
)
def test_an_unusable_key_names_the_cause(
    network, desk_key_path, tmp_path, monkeypatch, fields, pin, expected
):
    monkeypatch.setenv("WULAN_PKCS11_PIN", pin)
    text = json.dumps(json.loads(desk_key_path.read_text()) | fields)
    path = write_private_file(tmp_path / "changed.key", text)
    error = network.run_command("balance", "0-1", key_path=path, exit_code=1)["error"]
    assert expected in error and (pin or PIN) not in error
