"""Returns through the command line, the package and the HTTP API."""

import csv

import pytest
from test_http_api import Api

GENESIS_PARAMETERS = {"currency": {"code": "EUR", "exponent": 2}}


def settle_credit(network, number):
    """Pay 100 from account `number` of bank 0 to that of bank 1."""
    payer = network.create_client()
    request = payer.sign_transfer(f"0-{number}", f"1-{number}", 100, reference=f"=INV-{number}")
    return payer.submit_request(request).receipt


def test_the_command_returns_a_credit_once_and_both_statements_link_it(network, tmp_path):
    credit, payee_key = settle_credit(network, 1), network.directory / "bank-1/terminal.key"
    (tmp_path / "credit.json").write_text(credit.to_json())
    height, index = credit.position
    options = ["return", "--reason", "ac04", "--remittance", "closed", "--amount", 60]
    by_position = [*options, "--original", f"{height}:{index}", "--reference"]
    by_receipt = [*options, "--original-receipt", tmp_path / "credit.json", "--reference"]
    first = network.run_command(*by_position, "R1", key_path=payee_key)
    repeat = network.run_command(*by_receipt, "R1", key_path=payee_key)
    assert repeat["is_repeat"] and repeat["request_id"] == first["request_id"]
    assert first["currency"] == GENESIS_PARAMETERS["currency"]
    excess = network.run_command(*by_position, "R2", key_path=payee_key, exit_code=3)
    assert excess["code"] == "return_exceeds_original"
    tag_option = ["--tag-key", payee_key.with_name("tag.key")]
    assert (
        network.run_command(*by_position, "R1", *tag_option, exit_code=3)["code"]
        == "not_authorized"
    )
    found = network.run_command("lookup", "--reference", "R1", key_path=payee_key)
    assert found["return_link"]["original_position"] == {"height": height, "index": index}
    assert network.read_credit("1-1") == 40

    for bank, kind in [(0, "credit"), (1, "debit")]:
        path, key_path = tmp_path / f"{bank}.csv", network.directory / f"bank-{bank}/terminal.key"
        arguments = ["statement", f"{bank}-1", "--from", "2020-01-01", "--output", path]
        network.run_command(*arguments, key_path=key_path)
        row = list(csv.DictReader(path.read_text("utf-8-sig").splitlines()))[-2]
        expected = {kind: "60", "currency": "EUR", "return_reason": "'AC04", "reference": "'R1"}
        expected |= {"original_height": str(height), "original_reference": "'=INV-1"}
        assert row.items() >= expected.items()
        network.run_command("verify-statement", path)
        text = path.read_text()
        for old, new in [("closed", "frozen"), ("AC04", "AM05")]:
            path.write_text(text.replace(old, new).replace(old.encode().hex(), new.encode().hex()))
            network.run_command("verify-statement", path, exit_code=6)


def test_concurrent_returns_never_exceed_the_credit(network):
    credit, payee = settle_credit(network, 2), network.create_client(1)
    results = payee.submit_requests(
        payee.sign_return(credit, reason="AM05", reference=f"P{index % 5}", amount=30)
        for index in range(10)
    )
    assert sum(result.code == "return_exceeds_original" for result in results) == 4
    assert network.read_credit("1-2") == 10
    original, *rows = payee.read_statement("1-2").rows
    assert original.return_link is None
    assert {row.return_link.original_position for row in rows} == {original.position}
    assert rows[0].return_link == rows[0].receipt.return_link
    with pytest.raises(ValueError, match="cannot be returned"):
        network.create_client().sign_return(rows[0].receipt, reason="AM05", reference="again")


def test_a_return_and_its_repeat_match_the_http_schema(network):
    credit, payee, api = settle_credit(network, 3), network.create_client(1), Api(network, bank=1)
    for is_repeat in (False, True):
        request = payee.sign_return(credit, reason="FOCR", reference="H1")
        result = api.send_json("/v1/requests", {"request": request.to_bytes().hex()})
        assert (result["status"], "is_repeat" in result) == ("settled", is_repeat)
    assert network.read_credit("1-3") == 0


def test_statements_hold_more_returns_than_fit_one_page(network, tmp_path):
    payer, payee = network.create_client(), network.create_client(1)
    credit = payer.submit_request(payer.sign_transfer("0-4", "1-4", 4_000)).receipt
    payee.submit_requests(
        payee.sign_return(credit, reason="AM05", reference=f"M{index}", amount=1)
        for index in range(4_000)
    )
    path = tmp_path / "statement.csv"
    result = network.run_command("statement", "0-4", "--from", "2020-01-01", "--output", path)
    assert (result["summary"]["row_count"], result["net_position"]) == (4_001, "0")
    network.run_command("balance", "0-4")
    network.run_command("verify-statement", path, "--home", network.directory / "bank-0")
