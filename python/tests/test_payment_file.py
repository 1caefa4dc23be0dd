"""`wulan transfer --file` against real replicas. Balances show whether a row was paid twice."""

import csv
import json
import signal
import subprocess
import time

import pytest
from local_cluster import wait_until

VALIDITY_S = 6
GENESIS_PARAMETERS = {"validity_after_us": VALIDITY_S * 10**6, "duplicate_grace_us": 10**6}
HEADER = "from,to,amount,remittance\n"


@pytest.fixture
def path(tmp_path):
    return tmp_path / "payments.csv"


def pay_file(network, path, expected_code, *options, key_path=None):
    command = network.create_command("transfer", "--file", path, *options, key_path=key_path)
    process = subprocess.run(command, capture_output=True, text=True)
    assert process.returncode == expected_code, process.stdout + process.stderr
    return json.loads(process.stdout)


def read_results(path):
    with open(f"{path}.results.csv", encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))


def test_each_row_gets_a_result_and_text_stays_text(network, path):
    path.write_text(HEADER + '0-1,1-1,"1,000.50",=1+1\n0-1,1-1,99999999,@rent\n')
    assert "line 2" in pay_file(network, path, 1)["error"]
    for options in [(), (), ("--retry-rejected",)]:
        pay_file(network, path, 3, "--amount-format", "1,234.56", *options)
        assert [(row["remittance"], row["status"], row["code"]) for row in read_results(path)] == [
            ("'=1+1", "settled", ""),
            ("'@rent", "rejected", "insufficient_funds"),
        ]
    assert "results" in pay_file(network, f"{path}.results.csv", 1)["error"]
    path.with_name("payments.csv.journal").unlink()
    assert "missing" in pay_file(network, path, 1, "--amount-format", "1,234.56")["error"]
    assert network.read_credit("1-1") == 100_050


def test_an_edited_file_pays_only_its_new_rows(network, path):
    path.write_text(HEADER + "0-2,1-2,5,a\n0-2,1-2,5,a\n0-2,2-2,7,b\n")
    pay_file(network, path, 0)
    path.write_text(HEADER + "0-2,2-2,8,b\n0-2,1-2,5,a\n0-2,1-2,5,a\n")
    assert "may be an edit" in pay_file(network, path, 1)["error"]
    path.write_text("To;From;Amount;Remittance\n2-2;0-2;7;b\n" + "1-2;0-2;5;a\n" * 3)
    counts = pay_file(network, path, 0)["rows"]
    assert (counts["settled"], counts["settled_earlier"]) == (4, 3)
    assert (network.read_credit("1-2"), network.read_credit("2-2")) == (15, 7)


@pytest.mark.parametrize(
    ("number", "stop_signal", "delay_s"),
    [(3, signal.SIGKILL, 0), (4, signal.SIGKILL, VALIDITY_S + 2), (5, signal.SIGINT, 0)],
)
def test_a_rerun_after_a_signal_pays_each_row_once(network, path, number, stop_signal, delay_s):
    row_count = 4_000
    path.write_text(HEADER + f"0-{number},1-{number},1,\n" * row_count)
    journal_path = path.with_name("payments.csv.journal")
    command = network.create_command("transfer", "--file", path)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        wait_until(lambda: journal_path.exists() and b"finished" in journal_path.read_bytes())
        process.send_signal(stop_signal)
    time.sleep(delay_s)
    assert pay_file(network, path, 0)["rows"]["settled"] == row_count
    assert len({row["wulan_request_id"] for row in read_results(path)}) == row_count
    assert network.read_credit(f"1-{number}") == row_count


@pytest.mark.parametrize(("number", "pause_s"), [(6, 0), (7, VALIDITY_S + 1)])
def test_a_timeout_is_not_taken_for_unpaid(network, path, number, pause_s):
    path.write_text(HEADER + f"0-{number},1-{number},1,\n" * 600)
    with network.pause_replicas(0, 1, 2, 3):
        for _ in range(2):
            counts = pay_file(network, path, 5, "--timeout", "0.3")["rows"]
            assert (counts["unknown"], counts["not_sent"]) == (512, 88)
        time.sleep(pause_s)
    pay_file(network, path, 0)
    assert network.read_credit(f"1-{number}") == 600


def test_a_refusal_is_not_taken_for_unpaid(network, path):
    path.write_text(HEADER + "0-8,1-8,9,\n")
    pay_file(network, path, 0)
    journal_path = path.with_name("payments.csv.journal")
    journal_path.write_text("".join(journal_path.read_text().splitlines(keepends=True)[:-1]))
    time.sleep(VALIDITY_S)
    # Another bank's key may not look the expired request up.
    pay_file(network, path, 4, key_path=network.directory / "bank-1/terminal.key")
    assert read_results(path)[0]["code"] == "not_authorized"
    pay_file(network, path, 0)
    assert network.read_credit("1-8") == 9


def test_a_run_with_an_unenrolled_key_does_not_block_the_file(network, path):
    path.write_text(HEADER + "0-9,1-9,4,\n")
    key_path = path.with_name("unenrolled.key")
    key_path.touch(0o600)
    key_path.write_text("07" * 32)
    assert pay_file(network, path, 4, key_path=key_path)["rows"]["refused"] == 1
    pay_file(network, path, 0)
    assert network.read_credit("1-9") == 4
