"""What could pay twice needs an explicit choice."""

import pytest
from payment_lists import pay_file, write_list


@pytest.fixture(autouse=True)
def remove_choices(monkeypatch):
    monkeypatch.delenv("WULAN_ALLOW_UNREFERENCED")
    monkeypatch.delenv("WULAN_DERIVE_REFERENCES")


def test_a_client_signs_no_transfer_without_a_reference(network):
    with pytest.raises(ValueError, match="allow_unreferenced"):
        network.create_client().sign_transfer("0-1", "1-1", 5)
    client = network.create_client(allow_unreferenced=True)
    assert client.submit_request(client.sign_transfer("0-1", "1-1", 5)).status == "settled"


def test_the_command_pays_no_transfer_without_a_reference(network, monkeypatch):
    arguments = ["transfer", "--from", "0-2", "--to", "1-2", "--amount", 5]
    assert "--reference is missing" in network.run_command(*arguments, exit_code=1)["error"]
    monkeypatch.setenv("WULAN_ALLOW_UNREFERENCED", "0")
    network.run_command(*arguments, exit_code=1)
    network.run_command(*arguments, "--allow-unreferenced")
    network.run_command(*arguments, "--reference", "INV-1")
    assert network.read_credit("1-2") == 10


def test_a_new_list_without_references_needs_a_choice_and_its_rerun_does_not(network, tmp_path):
    path = tmp_path / "wages.csv"
    write_list(path, "wages", "from,to,amount\n0-3,1-3,7\n")
    for options in (["--dry-run"], []):
        assert "--derive-references" in pay_file(network, path, 1, *options)["error"]
    assert network.read_credit("1-3") == 0
    pay_file(network, path, 0, "--derive-references")
    pay_file(network, path, 0)
    write_list(path, "fees", "from,to,amount,reference\n0-3,1-3,1,FEE-1\n")
    pay_file(network, path, 0)
    assert network.read_credit("1-3") == 8
