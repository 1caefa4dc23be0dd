"""What the interfaces do with unusual input and in unusual processes."""

import json
import os
import re
import shutil
import subprocess

import pytest
from test_http_api import Api

import wulan


def test_a_wrong_http_method_has_an_error_body(network):
    status, body = Api(network).send_call("GET", "/v1/requests")
    assert (status, json.loads(body)["status"]) == (405, "error")


def list_objects(value):
    """Omit the objects with one field, which name the variant of an enum."""
    children = value.values() if isinstance(value, dict) else []
    return [value] * (len(children) > 1) + [
        found for child in children for found in list_objects(child)
    ]


def test_a_receipt_with_an_added_field_is_invalid(network, tmp_path):
    client, path = network.create_client(), tmp_path / "receipt.json"
    result = client.submit_request(client.sign_transfer("0-1", "1-1", 5))
    receipt = json.loads(result.receipt.to_json())
    for fields in list_objects(receipt):
        fields["Amount"] = "5000000"
        path.write_text(json.dumps(receipt))
        assert "Amount" in network.run_command("verify-receipt", path, exit_code=6)["message"]
        with pytest.raises(wulan.InvalidReceiptError, match="Amount"):
            network.cluster.verify_receipt(path.read_text())
        del fields["Amount"]
    assert network.cluster.verify_receipt(json.dumps(receipt)) == result.receipt


def test_a_long_remittance_is_printed_on_its_row_without_wrapping(network):
    client, remittance = network.create_client(), "a " * 34_000
    assert client.submit_request(client.sign_transfer("0-2", "1-2", 1, remittance)).is_final
    command = network.create_command("statement", "0-2", "--follow")
    command.remove("--json")
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        heading, row = process.stdout.readline(), process.stdout.readline()
        process.kill()
    assert row[heading.index("Remittance") :] == f'"{remittance}"\n'


def test_status_does_not_accept_another_replica_on_the_port(network, tmp_path):
    shutil.copytree(network.directory / "bank-1", tmp_path / "home", ignore=lambda *_: ["data"])
    network.run_command("status", "--home", tmp_path / "home", "--wait", 60)
    setting, path = re.compile("operator_listen_address.*"), tmp_path / "home/config.toml"
    other_line = setting.search((network.directory / "bank-0/config.toml").read_text())[0]
    path.write_text(setting.sub(other_line, path.read_text()))
    result = network.run_command("status", "--home", tmp_path / "home", "--wait", 60, exit_code=1)
    assert "bank 0" in result["error"]


def test_the_child_of_a_fork_uses_the_inherited_cluster(network):
    client = network.create_client()
    assert client.read_balance("0-3").is_final
    if (process_id := os.fork()) == 0:
        try:
            client = network.create_client()
            os._exit(0 if client.read_balance("0-3").is_final else 1)
        finally:
            os._exit(2)
    assert os.waitpid(process_id, 0)[1] == 0
    assert client.read_balance("0-3").is_final
