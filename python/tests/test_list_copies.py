"""Lists that share rows with other lists, against real replicas."""

import datetime
import fcntl
import struct
import subprocess
from pathlib import Path

import pytest
from iso_messages import format_pacs_008
from local_cluster import create_cluster, run_cluster
from lying_replica import ANSWER_MESSAGE, STATUSES, STATUSES_ANSWER, LyingReplica
from payment_lists import TODAY, list_results, pay_file, read_results, write_list

import wulan

GENESIS_PARAMETERS = {"currency": {"code": "EUR", "exponent": 2}}
YESTERDAY = TODAY - datetime.timedelta(days=1)


@pytest.fixture
def path(tmp_path):
    return tmp_path / "payments.csv"


def run_admin(network, bank, *arguments):
    key_path = network.directory / f"bank-{bank}/admin.key"
    return network.run_command("admin", *arguments, key_path=key_path)


def test_an_invoice_that_timed_out_has_one_successor_in_lists_of_two_dates(network, tmp_path):
    paths = [tmp_path / "monday.csv", tmp_path / "tuesday.csv"]
    run_admin(network, 3, "require-acceptance", "--within", 1)
    for path, date in zip(paths, [YESTERDAY, TODAY], strict=True):
        write_list(path, path.stem, "from,to,amount,reference\n0-1,3-7,1250,INV-17\n", date)
        pay_file(network, path, 3)
        assert list_results(path) == [("rejected", "timed_out")]
    run_admin(network, 3, "require-acceptance", "--remove")
    pay_file(network, f"{paths[0]}.unpaid.csv", 0)
    assert not Path(f"{paths[1]}.unpaid.csv").exists()
    assert network.read_credit("3-7") == 1250


def test_a_completed_list_pays_only_its_added_rows(network, path):
    table = "from,to,amount,remittance\n0-1,1-2,1,A\n0-1,1-2,10,B\n"
    write_list(path, "wages", table)
    pay_file(network, path, 0)
    assert {(row["wulan_list"], row["wulan_date"]) for row in read_results(path)} == {
        ("wages", str(TODAY))
    }
    table += "0-1,1-2,100,C\n"
    write_list(path, "wages", table)
    assert f"{path}.added.csv" in pay_file(network, path, 1)["error"]
    assert not Path(f"{path}.results.csv").exists()
    pay_file(network, f"{path}.added.csv", 0)
    write_list(path, "Wages", table, YESTERDAY)
    assert f"already run with the date {TODAY}" in pay_file(network, path, 1)["error"]
    write_list(path, "wages-2", table)
    for options in [[], ["--dry-run"]]:
        assert f'--repeat-list "wages@{TODAY}"' in pay_file(network, path, 1, *options)["error"]
    options = ["--repeat-list", f"wages@{TODAY}"]
    assert f'--repeat-list "wages-added@{TODAY}"' in pay_file(network, path, 1, *options)["error"]
    assert network.read_credit("1-2") == 111
    pay_file(network, path, 0, *options, "--repeat-list", f"wages-added@{TODAY}")
    assert network.read_credit("1-2") == 222


def test_a_message_that_waits_for_the_lock_follows_the_current_directory(network, tmp_path):
    path = tmp_path / "in.xml"
    path.write_text(format_pacs_008((1, "1")))

    def set_payee(account):
        (tmp_path / account).mkdir()
        options = ["--set", "AAAADEFF=0-1", "--set", f"BBBBFRPP={account}"]
        network.submit_proposal(tmp_path / account, "agents", *options)

    set_payee("1-3")
    command = network.create_command("transfer", "--file", path)
    command.remove("--json")
    with open(f"{path}.results.lock", "a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        assert "waiting for another run" in process.stderr.readline()
        set_payee("2-3")
        path.write_text("the next message")
        # Each replica has executed the change once it has answered a later request.
        for replica in range(4):
            network.run_command("balance", "0-1", "--replica", replica)
    process.communicate()
    assert process.returncode == 0
    assert [network.read_credit(account) for account in ("1-3", "2-3")] == [0, 100]


def test_a_bank_without_a_replica_pays_a_list_after_encryption_is_required(tmp_path, path):
    create_cluster(tmp_path / "cluster", is_encrypted=False)
    with run_cluster(tmp_path / "cluster") as network:
        for bank in range(4):
            run_admin(network, bank, "publish-keys")
        home = tmp_path / "bank-4"
        network.run_command("register", "bank", "--directory", home, "--name", "New", "--bank", 4)
        for arguments in [["require-encryption"], ["add-bank", home / "bank.json"]]:
            (tmp_path / arguments[0]).mkdir()
            network.submit_proposal(tmp_path / arguments[0], *arguments)
        network.run_command("members")
        network.run_command("admin", "open-account", "4-1", key_path=home / "admin.key")
        network.run_command("transfer", "--from", "0-1", "--to", "4-1", "--amount", 100)
        write_list(path, "wages", "from,to,amount\n4-1,1-1,5\n")
        pay_file(network, path, 0, key_path=home / "admin.key")
        assert network.read_credit("1-1") == 5


class DenyingReplica(LyingReplica):
    """It calls every reference unused."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.generator.random = lambda: 0

    def create_lie(self, kind):
        if kind[0] != STATUSES:
            return super().create_lie(kind)
        [count] = struct.unpack_from("<I", kind, 1)
        return ANSWER_MESSAGE, struct.pack("<BQI", STATUSES_ANSWER, 1 << 40, count) + bytes(count)


def test_an_undeclared_payment_is_found_although_the_own_replica_denies_it(tmp_path, path):
    directory = tmp_path / "cluster"
    create_cluster(directory, is_encrypted=False)
    cluster_id = wulan.read_cluster(directory / "genesis.json").id
    liar = DenyingReplica(directory / "bank-0", bytes.fromhex(cluster_id), 0)
    # So many accounts take one statement of the bank, and fewer one each.
    rows = [f"0-{number},1-1,1,\n" for number in range(2, 20)]
    with liar.serve_terminals(), run_cluster(directory) as network:
        paths = [path, tmp_path / "long.csv"]
        for own_path, other_rows in zip(paths, [["0-999999,1-1,1,\n"], rows], strict=True):
            table = f"from,to,amount,remittance\n0-1,1-1,100,{own_path.stem}\n"
            write_list(own_path, own_path.stem, table + "".join(other_rows))
            row = pay_file(network, own_path, 0, "--dry-run")["payments"][0]
            # Like release 0.4.0, it pays the plain reference without a declaration.
            client = network.create_client()
            request = client.sign_transfer(
                "0-1", "1-1", 100, row["remittance"], reference=row["reference"], date=TODAY
            )
            assert client.submit_request(request).status == "settled"
        for bank in range(4):
            run_admin(network, bank, "publish-keys")
        network.submit_proposal(tmp_path, "require-encryption")
        for own_path, exit_code in zip(paths, [3, 0], strict=True):
            assert pay_file(network, own_path, exit_code)["rows"]["settled_earlier"] == 1
        assert network.read_credit("1-1") == 200 + len(rows)
    assert liar.lie_counts[STATUSES]
