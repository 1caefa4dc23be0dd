"""`wulan transfer --file` against real replicas. Balances show whether a row was paid twice."""

import csv
import json
import os
import resource
import shutil
import signal
import struct
import subprocess
import time

import http_terminal
import pytest
from local_cluster import create_cluster, run_cluster, wait_until

import wulan

VALIDITY_S = 6
GENESIS_PARAMETERS = {"validity_after_us": VALIDITY_S * 10**6, "duplicate_grace_us": 10**6}
HEADER = "from,to,amount,remittance\n"
REFERENCE_HEADER = "from,to,amount,reference\n"


@pytest.fixture
def path(tmp_path):
    return tmp_path / "payments.csv"


def pay_file(network, path, expected_code, *options, key_path=None):
    command = network.create_command("transfer", "--file", path, *options, key_path=key_path)
    process = subprocess.run(command, capture_output=True, text=True)
    assert process.returncode == expected_code, process.stdout + process.stderr
    return json.loads(process.stdout)


def pay_new_list(network, path, expected_code, *options):
    """Check that the rerun rule stops the file, and then declare it as a new list."""
    list_id = pay_file(network, path, 1, *options)["list_id"]
    return pay_file(network, path, expected_code, *options, "--new-list", list_id)


def read_results(path):
    with open(f"{path}.results.csv", encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))


def list_results(path):
    return [(row["status"], row["code"]) for row in read_results(path)]


def test_each_row_gets_a_result_and_text_stays_text(network, path):
    path.write_text(HEADER + '0-1,1-1,"1,000.50",x;=1+1\n0-1,1-1,99999999,@rent\n')
    options = ["--batch-id", "text", "--amount-format", "1,234.56"]
    assert "--batch-id" in pay_file(network, path, 1)["error"]
    assert "line 2" in pay_file(network, path, 1, *options[:2])["error"]
    for _ in range(2):
        pay_file(network, path, 3, *options)
        assert [row["remittance"] for row in read_results(path)] == ["x;'=1+1", "'@rent"]
        assert list_results(path) == [("settled", ""), ("rejected", "insufficient_funds")]
    assert "results" in pay_file(network, f"{path}.results.csv", 1, *options)["error"]
    assert network.read_credit("1-1") == 100_050


@pytest.mark.parametrize(
    ("account", "text", "options"),
    [
        ("2-1", REFERENCE_HEADER + "0-1,2-1,100,COPY-1\n", []),
        ("2-2", HEADER + "0-1,2-2,100,\n", ["--batch-id", "copies"]),
    ],
)
def test_a_copied_or_moved_file_pays_once(network, path, account, text, options):
    path.write_text(text)
    pay_file(network, path, 0, *options)
    expected_results = read_results(path)
    copy_path = shutil.copy(path, path.with_name("copy.csv"))
    (path.parent / "done").mkdir()
    for other_path in [copy_path, path.rename(path.parent / "done" / path.name)]:
        assert pay_file(network, other_path, 0, *options)["rows"]["settled_earlier"] == 1
        assert read_results(other_path) == expected_results
    assert network.read_credit(account) == 100


def test_restoring_older_local_files_pays_nothing_again(network, path, tmp_path_factory):
    backup_directory = tmp_path_factory.mktemp("backup")
    path.write_text(HEADER + "0-1,2-3,1,\n")
    pay_file(network, path, 0, "--batch-id", "backup")
    shutil.copytree(path.parent, backup_directory, dirs_exist_ok=True)
    path.write_text(HEADER + "0-1,2-3,100,\n0-1,2-3,1,\n")
    pay_file(network, path, 0, "--batch-id", "backup")
    (backup_directory / path.name).unlink()
    shutil.copytree(backup_directory, path.parent, dirs_exist_ok=True)
    assert pay_file(network, path, 0, "--batch-id", "backup")["rows"]["settled_earlier"] == 2
    path.write_text(HEADER + "0-1,2-3,200,\n0-1,2-3,1,\n")
    message = pay_file(network, path, 1, "--batch-id", "backup")["error"]
    assert "line 2 (200 from" in message and "(settled: 100 from" in message
    assert network.read_credit("2-3") == 101


def test_another_invoice_at_the_same_path_is_another_payment(network, path):
    options = ["--ignore-column", "invoice", "--batch-id"]
    path.write_text("from,to,amount,invoice\n0-100,2-7,500,INV-1\n")
    assert "--ignore-column" in pay_file(network, path, 1, "--batch-id", "monday")["error"]
    pay_file(network, path, 0, *options, "monday")
    path.write_text("from,to,amount,invoice\n0-100,2-7,500,INV-2\n")
    pay_new_list(network, path, 3, *options, "monday")
    assert list_results(path) == [("rejected", "batch_conflict"), ("settled", "")]
    pay_new_list(network, path, 0, *options, "tuesday")
    assert network.read_credit("2-7") == 1_000
    for invoice in ["INV-1", "INV-2"]:
        path.write_text(REFERENCE_HEADER + f"0-100,2-8,500,{invoice}\n")
        assert pay_new_list(network, path, 0)["rows"]["settled_earlier"] == 0
    assert network.read_credit("2-8") == 1_000


def test_a_dry_run_predicts_the_real_run(network, path):
    path.write_text(REFERENCE_HEADER + "0-2,1-2,1,D-1\n0-2,1-2,10,D-2\n")
    pay_file(network, path, 0)
    earlier_results = read_results(path)
    path.write_text(REFERENCE_HEADER + "0-2,1-2,1,D-1\n0-2,1-2,20,D-2\n0-2,1-2,100,D-3\n")
    plan = pay_new_list(network, path, 3, "--dry-run")
    assert [payment["action"] for payment in plan["payments"]] == ["skip", "reject", "pay"]
    assert (plan["total"], plan["pay"]) == ("121", {"count": 1, "total": "100"})
    assert "has 3 rows" in pay_file(network, path, 1, "--expected-count", "2")["error"]
    assert "total is 121" in pay_file(network, path, 1, "--expected-total", "120")["error"]
    assert (network.read_credit("1-2"), read_results(path)) == (11, earlier_results)
    pay_new_list(network, path, 3, "--expected-count", "3", "--expected-total", "121")
    assert [code for _, code in list_results(path)] == ["", "reference_conflict", "", ""]
    assert network.read_credit("1-2") == 111


def test_concurrent_runs_pay_each_row_once(network, path):
    path.write_text(HEADER + "0-3,1-3,1,\n" * 2_000)
    command = network.create_command("transfer", "--file", path, "--batch-id", "concurrent")
    processes = [subprocess.Popen(command, stdout=subprocess.PIPE) for _ in range(3)]
    counts = [json.loads(process.communicate()[0])["rows"] for process in processes]
    assert [count["settled"] for count in counts] == [2_000] * 3
    assert sum(count["settled_earlier"] for count in counts) == 4_000
    assert len({row["wulan_request_id"] for row in read_results(path)}) == 2_000
    assert network.read_credit("1-3") == 2_000


@pytest.mark.parametrize(
    ("number", "stop_signal", "delay_s"),
    [(4, signal.SIGKILL, 0), (40, signal.SIGKILL, VALIDITY_S + 2), (5, signal.SIGINT, 0)],
)
def test_a_rerun_after_a_signal_pays_each_row_once(network, path, number, stop_signal, delay_s):
    row_count, options = 4_000, ["--batch-id", f"signal-{number}"]
    path.write_text(HEADER + f"0-{number},1-{number},1,\n" * row_count)
    command = network.create_command("transfer", "--file", path, *options)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        wait_until(lambda: network.read_credit(f"1-{number}") > 0)
        process.send_signal(stop_signal)
    time.sleep(delay_s)
    assert pay_file(network, path, 0, *options)["rows"]["settled"] == row_count
    assert len({row["wulan_request_id"] for row in read_results(path)}) == row_count
    assert network.read_credit(f"1-{number}") == row_count


@pytest.mark.parametrize(("number", "pause_s"), [(6, 0), (7, VALIDITY_S + 1)])
def test_a_timeout_is_not_taken_for_unpaid(network, path, number, pause_s):
    path.write_text(HEADER + f"0-{number},1-{number},1,\n" * 600)
    options = ["--batch-id", f"timeout-{number}"]
    with network.pause_replicas(2, 3):
        # Replicas 0 and 1 still answer queries, but nothing commits.
        counts = pay_file(network, path, 5, *options, "--timeout", "1")["rows"]
        assert (counts["unknown"], counts["not_sent"]) == (512, 88)
        with network.pause_replicas(0):
            assert pay_file(network, path, 5, *options, "--timeout", "0.3")["status"] == "unknown"
            time.sleep(pause_s)
    pay_file(network, path, 0, *options)
    assert network.read_credit(f"1-{number}") == 600


def test_results_that_cannot_be_written_rule_out_exit_code_0(network, path):
    path.write_text(REFERENCE_HEADER + "0-10,1-10,9,WRITE-1\n")
    command = network.create_command("transfer", "--file", path)

    def pay_with_file_size_limit(byte_count):
        def set_limit():
            signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
            resource.setrlimit(resource.RLIMIT_FSIZE, (byte_count, byte_count))

        process = subprocess.run(command, capture_output=True, text=True, preexec_fn=set_limit)
        assert "cannot write" in process.stderr
        return process.returncode, network.read_credit("1-10")

    assert pay_with_file_size_limit(10) == (1, 0)
    # The results fit this limit until they gain the request id.
    assert pay_with_file_size_limit(310) == (7, 9)
    assert list_results(path) == [("unknown", "")]
    assert pay_file(network, path, 0)["rows"]["settled_earlier"] == 1


def test_a_wrong_key_neither_hides_a_payment_nor_blocks_the_file(network, path):
    path.write_text(REFERENCE_HEADER + "0-8,1-8,9,KEY-1\n")
    key_path = path.with_name("unenrolled.key")
    key_path.touch(0o600)
    key_path.write_text("07" * 32)
    assert pay_file(network, path, 4, key_path=key_path)["code"] == "unknown_terminal"
    pay_file(network, path, 0)
    key_path = network.directory / "bank-1/terminal.key"
    assert pay_file(network, path, 4, key_path=key_path)["code"] == "not_authorized"
    assert (list_results(path), network.read_credit("1-8")) == ([("settled", "")], 9)


def test_a_rerun_after_the_reference_window_pays_nothing_again(path):
    directory = path.with_name("cluster")
    create_cluster(directory, references={"window_us": 10**6, "capacity": 100})
    with run_cluster(directory) as network:
        path.write_text(REFERENCE_HEADER + "0-1,1-1,5,OLD-1\n")
        pay_file(network, path, 0, "--allow-old-file")
        client = network.create_client()
        wait_until(lambda: client.look_up_reference("OLD-1") is None)
        assert pay_file(network, path, 0)["rows"]["settled_earlier"] == 1
        moved_path = path.rename(path.with_name("moved.csv"))
        for options in [[], ["--dry-run"]]:
            assert "--allow-old-file" in pay_file(network, moved_path, 1, *options)["error"]
        # Results that no receipt confirms neither mark the row as paid nor let it be paid.
        results = read_results(path)
        del results[0]["wulan_state"]  # Its checksum would reveal the edit first.
        with open(f"{moved_path}.results.csv", "w", newline="") as file:
            writer = csv.DictWriter(file, results[0])
            writer.writeheader()
            writer.writerow({**results[0], "index": "99"})
        assert "paid again" in pay_file(network, moved_path, 1, "--allow-old-file")["error"]
        assert network.read_credit("1-1") == 5


def test_a_longer_window_does_not_cover_an_older_file(path):
    directory = path.with_name("cluster")
    create_cluster(directory, references={"window_us": 10**6, "capacity": 100})
    with run_cluster(directory) as network:
        path.write_text(REFERENCE_HEADER + "0-1,1-1,5,OLD-1\n")
        pay_file(network, path, 0, "--allow-old-file")
        options = ["--bank", 0, "--capacity", 100, "--window-hours", 720]
        network.submit_proposal(path.parent, "reference-limits", *options)
        client = network.create_client()
        wait_until(lambda: network.read_credit("1-1") and not client.look_up_reference("OLD-1"))
        moved_path = path.rename(path.with_name("moved.csv"))
        assert "--allow-old-file" in pay_file(network, moved_path, 1)["error"]


def test_one_replica_does_not_decide_that_a_row_is_unpaid(network, path):
    path.write_text(REFERENCE_HEADER + "0-11,1-11,5,ALONE-1\n")
    with network.pause_replicas(1, 2, 3):
        assert pay_file(network, path, 5, "--dry-run", "--timeout", "1")["status"] == "unknown"
    pay_file(network, path, 0)


def test_unresolved_requests_of_an_old_journal_are_paid_once(network, path):
    signer = http_terminal.Signer(network.cluster.id, network.key_path)

    def sign_request(amount):
        request_id = signer.public_key + struct.pack("<Q", time.time_ns() // 1_000)
        transfer = struct.pack("<BHIHIQI", 0, 0, 9, 1, 9, amount, 0)
        body = b"\x01" + signer.cluster_id + request_id + transfer
        return body + signer.create_signature(b"request", body)

    def format_record(**record):
        text = json.dumps(record)
        return f"{http_terminal.compute_hash(b'journal', text.encode())[:4].hex()} {text}\n"

    executed, lost, removed = map(sign_request, [1, 10, 100])
    network.create_client().submit_request(wulan.Request.from_bytes(executed))
    records = [format_record(signed=request.hex()) for request in [executed, lost, removed]]
    journal_path = path.with_name("payments.csv.journal")
    journal_text = format_record(cluster=network.cluster.id) + "".join(records)
    path.write_text(HEADER + "0-9,1-9,1,\n0-9,1-9,10,\n")
    journal_path.write_text(journal_text)
    plan = pay_file(network, path, 0, "--batch-id", "upgrade", "--dry-run")
    assert [payment["action"] for payment in plan["payments"]] == ["skip", "pay"]
    assert journal_path.read_text() == journal_text
    assert pay_file(network, path, 0, "--batch-id", "upgrade")["rows"]["settled_earlier"] == 1
    # The results and the journal each prevent a second payment by themselves.
    for removed_path in [f"{path}.results.csv", journal_path]:
        os.remove(removed_path)
        assert pay_file(network, path, 0, "--batch-id", "upgrade")["rows"]["settled_earlier"] == 2
    assert network.read_credit("1-9") == 11


def test_a_dry_run_does_not_count_an_unknown_row_as_settled(network, path):
    path.write_text(REFERENCE_HEADER + "0-12,1-12,5,PRUNED-1\n")
    columns = ",line,status,code,height,index,wulan_request_id,wulan_reference\n"
    row = "0-12,1-12,5,PRUNED-1,2,unknown,,1,99,,PRUNED-1\n"
    path.with_name(f"{path.name}.results.csv").write_text(REFERENCE_HEADER.strip() + columns + row)
    plan = pay_file(network, path, 5, "--dry-run")
    assert (plan["payments"][0]["action"], plan["unknown_count"]) == ("skip", 1)
    assert pay_file(network, path, 5)["rows"]["unknown"] == 1
