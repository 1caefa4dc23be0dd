"""Runs of one path that overlap with the next message, or with a fork."""

import fcntl
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from iso_messages import ACCOUNT_MAP, format_pacs_008
from local_cluster import wait_until

GENESIS_PARAMETERS = {"currency": {"code": "EUR", "exponent": 2}}

FORKING_PAYER = """
import os, sys, threading, time, wulan
genesis_path, key_path, path, map_path = sys.argv[1:]
client = wulan.Client(wulan.read_cluster(genesis_path), wulan.read_key(key_path), timeout_s=120)
threading.Thread(target=client.pay_message, args=[path], kwargs={"account_map": map_path}).start()
sys.stdin.readline()
if os.fork() == 0:
    print("forked", flush=True)
    sys.stdin.read()
    os._exit(0)
time.sleep(600)
"""


@pytest.fixture
def paths(tmp_path):
    (tmp_path / "map.csv").write_text(ACCOUNT_MAP)
    return tmp_path / "in.xml", tmp_path / "map.csv"


def is_locked(path):
    with open(f"{path}.results.lock", "a") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def test_a_run_does_not_leave_its_report_beside_the_next_message(network, paths):
    (path, map_path), client = paths, network.create_client(timeout_s=120)
    path.write_text(format_pacs_008((1, "1")))
    with ThreadPoolExecutor() as executor:
        with network.pause_replicas(2, 3):
            first = executor.submit(client.pay_message, path, account_map=map_path)
            wait_until(lambda: is_locked(path))
            path.write_text(format_pacs_008((2, "1.001")))
            with pytest.raises(ValueError, match="not an amount"):
                client.pay_message(path, account_map=map_path)
        report_path = first.result().status_report_path
    assert report_path.name == "in.xml.pacs.002.1.xml" and "ACSC" in report_path.read_text()
    assert not path.with_name("in.xml.pacs.002.xml").exists()


def test_a_waiting_run_keeps_the_report_that_was_written_meanwhile(network, paths):
    path, map_path = paths
    report_path, client = path.with_name("in.xml.pacs.002.xml"), network.create_client()
    path.write_text(format_pacs_008((10, "1")))
    report = client.pay_message(path, account_map=map_path).status_report_path.read_text()
    path.write_text(format_pacs_008((20, "2")))
    arguments = ["transfer", "--file", path, "--account-map", map_path]
    command = network.create_command(*arguments)
    command.remove("--json")
    report_path.unlink()
    with open(f"{path}.results.lock") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        assert "waiting for another run" in process.stderr.readline()
        report_path.write_text(report)
    process.communicate()
    assert process.returncode == 0 and report_path.exists()
    assert path.with_name("in.xml.pacs.002.1.xml").read_text() == report


def test_a_forked_child_does_not_keep_the_lock_of_its_killed_parent(network, paths):
    path, map_path = paths
    path.write_text(format_pacs_008((3, "1")))
    arguments = [network.genesis_path, network.key_path, path, map_path]
    command = [sys.executable, "-c", FORKING_PAYER, *map(os.fspath, arguments)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with network.pause_replicas(2, 3), subprocess.Popen(command, **pipes) as parent:
        try:
            wait_until(lambda: is_locked(path))
            print(file=parent.stdin, flush=True)
            assert parent.stdout.readline() == "forked\n"
            assert is_locked(path)
        finally:
            parent.kill()
            parent.wait()
        assert not is_locked(path)
