"""A currency that a quorum sets, through the command line, the package and the HTTP API."""

import datetime
import json
import os
import shutil
import subprocess

import pytest
from local_cluster import wait_until
from test_http_api import Api

import wulan


def submit_currency(network, directory, currency, exit_code=0):
    paths = network.create_approved_proposal(directory, "currency", currency)
    key_path = network.directory / "bank-0/admin.key"
    return network.run_command("admin", "submit", *paths, key_path=key_path, exit_code=exit_code)


@pytest.fixture(scope="module", autouse=True)
def currency(network, tmp_path_factory):
    assert network.run_command("currency") == {"currency": None}
    network.run_command("transfer", "--from", "0-1", "--to", "1-1", "--amount", 1250)
    submit_currency(network, tmp_path_factory.mktemp("proposal"), "kwd:3")
    wait_until(lambda: network.run_command("currency")["currency"])
    return {"code": "KWD", "exponent": 3}


def test_the_currency_is_set_once(network, tmp_path):
    assert submit_currency(network, tmp_path / "same", "KWD:3")["is_repeat"]
    assert submit_currency(network, tmp_path / "other", "KWD:2", 3)["code"] == "already_exists"


def test_every_interface_reads_it(network, currency, tmp_path):
    assert Api(network).send_query(b"\x0c")["currency"]["value"] == currency
    network.run_command("balance", "0-1", "--receipt", tmp_path / "receipt.json")
    assert network.run_command("verify-receipt", tmp_path / "receipt.json")["currency"] == currency
    cluster = wulan.read_cluster(shutil.copy(network.genesis_path, tmp_path))
    assert cluster.currency is None
    found = wulan.Client(cluster, wulan.read_key(network.key_path)).read_currency()
    assert (found.code, found.exponent, found.format_amount(1250)) == ("KWD", 3, "1.250")
    assert wulan.read_cluster(tmp_path / "genesis.json").currency == found
    cache_path = tmp_path / "genesis.currency.json"
    cache_path.write_text(cache_path.read_text().replace("KWD", "USD"))
    assert wulan.read_cluster(tmp_path / "genesis.json").currency is None


@pytest.mark.parametrize("name", ["statement.csv", "statement.json"])
def test_a_statement_file_proves_its_currency(network, currency, tmp_path, name):
    path = tmp_path / name
    network.run_command("statement", "0-1", "--from", "2020-01-01", "--output", path)
    assert network.run_command("verify-statement", path)["currency"] == currency
    path.write_text(path.read_text().replace("KWD", "USD").replace(b"KWD".hex(), b"USD".hex()))
    assert "currency" in network.run_command("verify-statement", path, exit_code=6)["message"]


def test_a_statement_of_the_package_proves_its_currency(network):
    start = datetime.datetime(2020, 1, 1, tzinfo=datetime.timezone.utc)
    text = network.create_client().export_statement("0-1", start=start).to_json()
    assert network.cluster.verify_statement(text).currency.code == "KWD"
    changed = json.loads(text)
    changed["currency"]["value"]["exponent"] = 2
    with pytest.raises(wulan.InvalidReceiptError, match="currency"):
        network.cluster.verify_statement(json.dumps(changed))


def test_a_rebuilt_statement_takes_the_currency_from_the_blocks(network, currency, tmp_path):
    network.submit_proposal(tmp_path / "close", "close-day", "--day", 1)
    network.run_command("statement", "0-1", "--day", 1, "--output", tmp_path / "signed.csv")
    offline = ["--genesis", shutil.copy(network.genesis_path, tmp_path)]
    offline += ["--home", network.directory / "bank-0"]
    rebuild = ["rebuild-statement", "0-1", *offline]
    command = [os.environ["WULAN_BINARY"], *rebuild, "--day", "1"]
    wait_until(lambda: subprocess.run(command, capture_output=True, check=False).returncode == 0)
    path = tmp_path / "day.json"
    assert network.run_command(*rebuild, "--day", 1, "--output", path)["currency"] == currency
    assert network.run_command("verify-statement", path, *offline)["currency"] == currency
    path.write_text(path.read_text().replace("KWD", "USD"))
    network.run_command("verify-statement", path, *offline, exit_code=6)

    earlier_period = ["--from", "2020-01-01", "--before", "2020-01-02"]
    network.run_command(*rebuild, *earlier_period, "--output", tmp_path / "earlier.xml")
    assert 'Ccy="KWD"' in (tmp_path / "earlier.xml").read_text()
