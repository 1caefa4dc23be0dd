"""Who can read a remittance in a new cluster."""

import json
import struct
from pathlib import Path

import pytest
import remittance_encryption as encryption
from cryptography.hazmat.primitives import hpke
from iso_messages import read_fields
from test_http_api import Api

import wulan

GENESIS_PARAMETERS = {"currency": {"code": "EUR", "exponent": 2}}


def pay_text(client, payee, text, **options):
    return client.submit_request(client.sign_transfer("0-1", payee, 5, text, **options))


def read_rows(client, account):
    rows, page = [], wulan.Page([], (0, 0), False)
    while not page.is_complete:
        page = client.read_statement(account, page.next)
        rows += page.rows
    return rows


def test_the_vectors_are_current_and_their_seeds_are_standard_hpke():
    lines = Path(__file__).with_name("encryption_vectors.txt").read_text().splitlines()
    envelope, tag = (bytes.fromhex(line.split()[-1]) for line in lines if line[0] != "#")
    cluster_id, terminal, *secrets, seed, nonce, tag_key = (bytes([n]) * 32 for n in range(1, 9))
    payment = terminal + struct.pack("<QHIHIQ", 1_800_000_000_000_000, 0, 1, 2, 0, 250)
    scope = encryption.encode_scope(cluster_id, payment)
    readers = list(map(encryption.derive_public_key, secrets))
    sealed = encryption.seal_seed(scope, readers, seed)
    assert sealed.encrypt_text(payment, b"invoice 7", nonce[:12]) == envelope
    assert encryption.create_content_tag(cluster_id, tag_key, 1, b"INV-7", b"invoice 7") == tag
    suite = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)
    for index, secret in enumerate(secrets):
        copy, info = (
            envelope[37 + 112 * index :][:80],
            encryption.encode_info(scope, readers, index),
        )
        assert suite.decrypt(copy, encryption.derive_private_key(secret), info=info) == seed


def test_a_receipt_discloses_one_text_to_anyone(network, tmp_path):
    request = network.create_client().sign_transfer("0-1", "1-1", 5, "12 chairs")
    result = Api(network).send_json("/v1/requests", {"request": request.to_bytes().hex()})[
        "receipt"
    ]
    position = {
        "height": result["certificate"]["header"]["height"],
        "index": result["proof"]["index"],
    }
    api = Api(network, 1)
    (receipt,) = api.send_json(
        "/v1/queries", {"query": api.signer.sign_receipts_query([position])}
    )["receipts"]
    source, disclosed = tmp_path / "encrypted.json", tmp_path / "disclosed.json"
    source.write_text(json.dumps(receipt))
    assert network.run_command("verify-receipt", source)["is_unreadable"]

    def disclose_as(bank, *options, exit_code=0):
        key_path = network.directory / f"bank-{bank}/reading.key"
        return network.run_command(
            "disclose-remittance", source, "--reading-key", key_path, *options, exit_code=exit_code
        )

    assert "unreadable" in disclose_as(2, "--output", disclosed, exit_code=1)["error"]
    assert disclose_as(0)["remittance"] == "12 chairs"
    disclose_as(1, "--output", disclosed)
    assert network.run_command("verify-receipt", disclosed)["remittance"] == "12 chairs"
    disclosed.write_text(disclosed.read_text().replace("12 chairs", "13 chairs"))
    network.run_command("verify-receipt", disclosed, exit_code=6)

    secret = bytes.fromhex((network.directory / "bank-1/reading.key").read_text().split()[1])
    data, envelope = request.to_bytes(), bytes.fromhex(receipt["remittance"]["encrypted"])
    assert (
        encryption.decrypt_text(data[1:33], data[33:81] + data[82:102], envelope, secret)
        == b"12 chairs"
    )


def test_garbage_marks_one_row_in_every_format(network, tmp_path):
    api, client = Api(network), network.create_client()
    encrypt_text = api.signer.encrypt_text
    api.signer.encrypt_text = lambda *fields: (encrypt_text(*fields)[0][:-16] + bytes(16), b"")
    pay_text(client, "2-1", "before", reference="G-1")
    request = api.signer.sign_transfer("0-1", "2-1", 5, remittance="garbage")
    assert api.send_json("/v1/requests", {"request": request})["status"] == "settled"
    pay_text(client, "2-1", "after")

    payee, key_path = network.create_client(2), network.directory / "bank-2/terminal.key"
    rows = read_rows(payee, "2-1")
    expected = [(b"before", False), (None, True), (b"after", False)]
    assert [(row.remittance, row.is_unreadable) for row in rows] == expected
    for options in [], ["--compact"]:
        page = network.run_command("feed", 2, *options, key_path=key_path)
        assert [row.get("remittance") or row["is_unreadable"] for row in page["rows"]] == [
            "before",
            True,
            "after",
        ]
    paths = {suffix: tmp_path / f"statement.{suffix}" for suffix in ("csv", "json", "xml")}
    for path in paths.values():
        network.run_command(
            "statement", 2, "--from", "2020-01-01", "--output", path, key_path=key_path
        )
    assert read_fields(paths["xml"], "Ntry", "Ustrd", "AddtlNtryInf") == [
        ("before", None),
        (None, "unreadable"),
        ("after", None),
    ]
    assert paths["csv"].read_text().count("unreadable:") == 1
    statement = network.cluster.verify_statement(paths["json"].read_text())
    assert [(row.remittance, row.is_unreadable) for row in statement.list_rows()] == expected
    for path in paths["csv"], paths["json"]:
        network.run_command("verify-statement", path)
        path.write_bytes(path.read_bytes().replace(b"after", b"later"))
        network.run_command("verify-statement", path, exit_code=6)
    credit_return = payee.sign_return(
        rows[1].receipt, reason="NARR", reference="R-1", remittance="why"
    )
    result = payee.submit_request(credit_return)
    assert client.look_up(result.request_id).receipt.remittance == b"why"


def test_plaintext_is_refused(network):
    api = Api(network)
    api.signer.key_directory["required_since"] = None
    request = api.signer.sign_transfer("0-1", "3-1", 5, remittance="plaintext")
    assert api.send_json("/v1/requests", {"request": request})["code"] == "malformed"
    assert network.read_credit("3-1") == 0


def test_a_terminal_needs_only_the_keys_of_its_job(network, tmp_path):
    client = wulan.Client(network.cluster, wulan.Key(bytes.fromhex(network.key_path.read_text())))
    assert pay_text(client, "1-3", "no reference").receipt.remittance == b"no reference"
    with pytest.raises(ValueError, match="tag key of bank 0 is missing"):
        pay_text(client, "1-3", "text", reference="K-1")
    other = pay_text(network.create_client(), "1-3", "of another terminal")
    assert client.look_up(other.request_id).receipt.is_unreadable
    key_path = tmp_path / "terminal.key"
    key_path.symlink_to(network.key_path)
    transfer = "transfer --from 0-1 --to 1-3 --amount 5 --reference K-1 --remittance text"
    assert (
        "tag.key" in network.run_command(*transfer.split(), key_path=key_path, exit_code=1)["error"]
    )
    network.run_command(
        *transfer.split(), "--tag-key", network.key_path.with_name("tag.key"), key_path=key_path
    )
