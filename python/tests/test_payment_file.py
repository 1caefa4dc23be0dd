"""`wulan transfer --file` against real replicas. Balances show whether a row was paid twice."""

import datetime
import json
import resource
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from local_cluster import create_cluster, run_cluster, wait_until
from payment_lists import TODAY, list_results, pay_file, read_results, write_list

VALIDITY_S = 6
GENESIS_PARAMETERS = {"validity_after_us": VALIDITY_S * 10**6, "duplicate_grace_us": 10**6}
HEADER = "from,to,amount,remittance\n"
REFERENCE_HEADER = "from,to,amount,reference\n"


@pytest.fixture
def path(tmp_path):
    return tmp_path / "payments.csv"


def test_each_row_gets_a_result_and_text_stays_text(network, path):
    path.write_text(HEADER + '0-1,1-1,"1,000.50",x;=1+1\n0-1,1-1,99999999,@rent\n')
    options = ["--amount-format", "1,234.56"]
    assert "\nlist,YOUR-UNIQUE-NAME\ndate,20" in pay_file(network, path, 1)["error"]
    write_list(path, "text", path.read_text())
    assert "line 4" in pay_file(network, path, 1)["error"]
    for _ in range(2):
        pay_file(network, path, 3, *options)
        assert [row["remittance"] for row in read_results(path)] == ["x;'=1+1", "'@rent"]
        assert list_results(path) == [("settled", ""), ("rejected", "insufficient_funds")]
    assert "results" in pay_file(network, f"{path}.results.csv", 1, *options)["error"]
    assert network.read_credit("1-1") == 100_050


@pytest.mark.parametrize(
    ("account", "text"),
    [
        ("2-1", REFERENCE_HEADER + "0-1,2-1,100,COPY-1\n"),
        ("2-2", HEADER + "0-1,2-2,100,\n"),
    ],
)
def test_a_copied_or_moved_file_pays_once(network, path, account, text):
    write_list(path, f"copies-{account}", text)
    pay_file(network, path, 0)
    expected_results = read_results(path)
    copy_path = shutil.copy(path, path.with_name("copy.csv"))
    (path.parent / "done").mkdir()
    for other_path in [copy_path, path.rename(path.parent / "done" / path.name)]:
        assert pay_file(network, other_path, 0)["rows"]["settled_earlier"] == 1
        assert read_results(other_path) == expected_results
    assert network.read_credit(account) == 100


def test_an_edited_copy_is_refused_and_its_unpaid_rows_are_paid_once(network, path):
    write_list(path, "edited", REFERENCE_HEADER + "0-1,2-7,500,2027-01\n0-1,2-999999,7,007\n")
    unpaid_path = Path(pay_file(network, path, 3)["unpaid_file"])
    copy_path = path.with_name("copy.csv")
    copy_path.write_text(path.read_text().replace(",2027-01\n", ",Jan-27\n"))
    for options in [[], ["--dry-run"]]:
        assert (
            "has already run with other rows" in pay_file(network, copy_path, 1, *options)["error"]
        )
    copy_path.write_text(unpaid_path.read_text().replace("2-999999", "2-7"))
    for _ in range(2):
        pay_file(network, copy_path, 0)
        assert "unpaid_file" not in pay_file(network, path, 3)
    assert network.read_credit("2-7") == 507


def test_a_dry_run_predicts_the_real_run(network, path):
    write_list(path, "dry-1", REFERENCE_HEADER + "0-2,1-2,1,D-1\n0-2,1-2,10,D-2\n")
    pay_file(network, path, 0)
    earlier_results = read_results(path)
    write_list(path, "dry-2", REFERENCE_HEADER + "0-2,1-2,1,D-1\n0-2,1-2,20,D-2\n0-2,1-2,100,D-3\n")
    plan = pay_file(network, path, 3, "--dry-run")
    assert [payment["action"] for payment in plan["payments"]] == ["skip", "reject", "pay"]
    assert (plan["total"], plan["pay"]) == ("121", {"count": 1, "total": "100"})
    assert read_results(path) == earlier_results
    assert "has 3 rows" in pay_file(network, path, 1, "--expected-count", "2")["error"]
    assert "total is 121" in pay_file(network, path, 1, "--expected-total", "120")["error"]
    assert network.read_credit("1-2") == 11 and not Path(f"{path}.results.csv").exists()
    pay_file(network, path, 3, "--expected-count", "3", "--expected-total", "121")
    assert [code for _, code in list_results(path)] == ["", "reference_conflict", ""]
    assert network.read_credit("1-2") == 111


def test_concurrent_runs_pay_each_row_once(network, path):
    write_list(path, "concurrent", HEADER + "0-3,1-3,1,\n" * 2_000)
    command = network.create_command("transfer", "--file", path)
    processes = [subprocess.Popen(command, stdout=subprocess.PIPE) for _ in range(3)]
    counts = [json.loads(process.communicate()[0])["rows"] for process in processes]
    assert [count["settled"] for count in counts] == [2_000] * 3
    assert sum(count["settled_earlier"] for count in counts) == 4_000
    assert len({(row["height"], row["index"]) for row in read_results(path)}) == 2_000
    assert network.read_credit("1-3") == 2_000


@pytest.mark.parametrize(
    ("number", "stop_signal", "delay_s"),
    [(4, signal.SIGKILL, 0), (40, signal.SIGKILL, VALIDITY_S + 2), (5, signal.SIGINT, 0)],
)
def test_a_rerun_after_a_signal_pays_each_row_once(network, path, number, stop_signal, delay_s):
    row_count = 4_000
    write_list(path, f"signal-{number}", HEADER + f"0-{number},1-{number},1,\n" * row_count)
    command = network.create_command("transfer", "--file", path)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        wait_until(lambda: network.read_credit(f"1-{number}") > 0)
        process.send_signal(stop_signal)
    time.sleep(delay_s)
    assert pay_file(network, path, 0)["rows"]["settled"] == row_count
    assert len({(row["height"], row["index"]) for row in read_results(path)}) == row_count
    assert network.read_credit(f"1-{number}") == row_count


@pytest.fixture
def policy_network(tmp_path, policy):
    directory = tmp_path / "cluster"
    create_cluster(directory, policy=policy, **GENESIS_PARAMETERS)
    with run_cluster(directory) as cluster:
        yield cluster
    shutil.rmtree(directory)


@pytest.mark.parametrize("policy", ["learned", "fixed:zyzzyva", "fixed:pbft"])
@pytest.mark.parametrize(("number", "pause_s"), [(6, 0), (7, VALIDITY_S + 1)])
def test_a_timeout_is_not_taken_for_unpaid(policy_network, path, policy, number, pause_s):
    network = policy_network
    rows = "".join(f"0-{number},1-{number},1,T{number}-{index}\n" for index in range(600))
    write_list(path, f"timeout-{number}", REFERENCE_HEADER + rows)
    # A first run declares the list, and the ledger records none of its rejections.
    for action in ["freeze", "unfreeze"]:
        network.run_command(
            "admin", action, f"0-{number}", key_path=network.directory / "bank-0/admin.key"
        )
        if action == "freeze":
            pay_file(network, path, 3)

    def has_sent_rows_without_a_quorum():
        # An early receipt does not show that its block is committed, but a status does.
        assert pay_file(network, path, 0, "--dry-run")["pay"]["count"] == 600
        with network.pause_replicas(2, 3):
            result = pay_file(network, path, 5, "--timeout", "1")
            # Replicas 0 and 1 answer no status if the pause has left them a speculative block.
            if "rows" not in result and policy != "fixed:pbft":
                assert result["status"] == "unknown"
                return False
            assert (result["rows"]["unknown"], result["rows"]["not_sent"]) == (512, 88)
            with network.pause_replicas(0):
                assert pay_file(network, path, 5, "--timeout", "0.3")["status"] == "unknown"
                time.sleep(pause_s)
        return True

    wait_until(has_sent_rows_without_a_quorum)
    pay_file(network, path, 0)
    assert network.read_credit(f"1-{number}") == 600


def test_results_that_cannot_be_written_rule_out_exit_code_0(network, path):
    write_list(path, "write", REFERENCE_HEADER + "0-10,1-10,9,WRITE-1\n")
    command = network.create_command("transfer", "--file", path)

    def pay_with_file_size_limit(byte_count):
        def set_limit():
            signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
            resource.setrlimit(resource.RLIMIT_FSIZE, (byte_count, byte_count))

        process = subprocess.run(command, capture_output=True, text=True, preexec_fn=set_limit)
        assert "cannot write" in process.stderr
        return process.returncode, network.read_credit("1-10")

    assert pay_with_file_size_limit(10) == (7, 9)
    assert pay_file(network, path, 0)["rows"]["settled_earlier"] == 1


def test_a_wrong_key_neither_hides_a_payment_nor_blocks_the_file(network, path):
    write_list(path, "key", REFERENCE_HEADER + "0-8,1-8,9,KEY-1\n")
    key_path = path.with_name("unenrolled.key")
    key_path.touch(0o600)
    key_path.write_text("07" * 32)
    assert pay_file(network, path, 4, key_path=key_path)["code"] == "unknown_terminal"
    pay_file(network, path, 0)
    key_path = network.directory / "bank-1/terminal.key"
    assert "tag key of bank 0" in pay_file(network, path, 1, key_path=key_path)["error"]
    options = ["--tag-key", network.key_path.with_name("tag.key")]
    assert pay_file(network, path, 4, *options, key_path=key_path)["code"] == "not_authorized"
    assert (list_results(path), network.read_credit("1-8")) == ([("settled", "")], 9)


def test_an_expired_list_pays_nothing_even_under_a_longer_lifetime(network, path):
    key_path = network.directory / "bank-3/terminal.key"
    table = REFERENCE_HEADER + "3-1,2-9,5,OLD-1\n3-1,2-999999,5,OLD-2\n"
    write_list(path, "expired", table, TODAY - datetime.timedelta(days=3))
    pay_file(network, path, 3, key_path=key_path)
    for hours in [1, 720]:
        directory = path.with_name(str(hours))
        directory.mkdir()
        options = ["--bank", 3, "--capacity", 100, "--window-hours", hours]
        network.submit_proposal(directory, "reference-limits", *options)
        copy_path = shutil.copy(path, directory)
        pay_file(network, copy_path, 5, key_path=key_path)
        assert list_results(copy_path)[1] == ("unknown", "payment_expired")
    assert list_results(copy_path)[0] == ("settled", "")
    assert network.read_credit("2-9") == 5


def test_one_replica_does_not_decide_that_a_row_is_unpaid(network, path):
    write_list(path, "alone", REFERENCE_HEADER + "0-11,1-11,5,ALONE-1\n")
    with network.pause_replicas(1, 2, 3):
        assert pay_file(network, path, 5, "--dry-run", "--timeout", "1")["status"] == "unknown"
    pay_file(network, path, 0)
