"""Seven members change to another release under load, and then activate its rules."""

import contextlib
import hashlib
import itertools
import json
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import wulan

from .cluster import HTTP_OPENER, TIMEOUT_S, Cluster

# Above the limit that the next release's rule sets, and above any balance.
LARGE_AMOUNT = 2**63
# A benchmark sets it. A test on a busy machine cannot.
MAX_GAP_S = float(os.environ.get("WULAN_TEST_MAX_GAP_S", "inf"))


def build_next_release():
    binary = Path(os.environ["WULAN_BINARY"])
    script = Path(__file__).parents[2] / "scripts/build-next-release"
    subprocess.run([script, *["--release"] * (binary.parent.name == "release")], check=True)
    return str(binary.with_name("wulan-next"))


def create_client(cluster, bank):
    home = cluster.get_home(bank)
    genesis = wulan.read_cluster(home / "genesis.json")
    return wulan.Client(genesis, wulan.read_key(home / "terminal.key"), timeout_s=120)


def read_balance(client, account):
    return client.read_balance(account).receipt.balance


@contextlib.contextmanager
def apply_load(cluster):
    """Every bank pays the next one. Checks each result, and at the end the balances."""
    is_stopping = threading.Event()

    def pay_next_bank(bank):
        client, payer = create_client(cluster, bank), f"{bank}-3"
        payee = f"{(bank + 1) % len(cluster.members)}-2"
        initial_balance, times = read_balance(client, payer), [time.monotonic()]
        while not is_stopping.wait(0.02):
            transfers = [client.sign_transfer(payer, payee, 1, bytes(900)) for _ in range(10)]
            results = client.submit_requests(transfers)
            assert {result.status for result in results} == {wulan.Status.SETTLED}, results
            times.append(time.monotonic())
        payment_count = 10 * (len(times) - 1)
        assert read_balance(client, payer) == initial_balance - payment_count
        return payment_count, max(end - start for start, end in itertools.pairwise(times))

    with ThreadPoolExecutor(len(cluster.members)) as executor:
        futures = [executor.submit(pay_next_bank, bank) for bank in cluster.members]
        try:
            yield
        finally:
            is_stopping.set()
    payment_counts, gaps = zip(*(future.result() for future in futures), strict=True)
    print(f"payment_count={sum(payment_counts)} longest_gap_s={max(gaps):.2f}")
    assert max(gaps) <= MAX_GAP_S


def compute_directory_digests(directory):
    files = [path for path in directory.rglob("*") if path.is_file()]
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in files}


def test_members_upgrade_in_turn_and_can_go_back_until_the_activation(tmp_path, monkeypatch):
    current_binary, next_binary = os.environ["WULAN_BINARY"], build_next_release()
    with Cluster(tmp_path, 7, "learned") as cluster:

        def install_release(member, binary, version):
            url = f"http://{cluster.operator_addresses[member]}/metrics"
            assert b"\nwulan_malformed_peer_messages_total 0\n" in HTTP_OPENER.open(url).read()
            cluster.stop_replicas([member], signal.SIGTERM)
            monkeypatch.setenv("WULAN_BINARY", binary)
            cluster.start_replicas([member])
            cluster.wait_for_full_margin()
            cluster.wait_until(
                f"member {member} has advertised version {version}",
                lambda: (
                    cluster.get_status(0)["members"][member]["supported_rules_version"] == version
                ),
            )

        def wait_for_two_epochs():
            epoch = cluster.get_status(0)["epoch"]
            cluster.wait_until("two epochs", lambda: cluster.get_status(0)["epoch"] >= epoch + 2)

        def pay_large_amount():
            client = create_client(cluster, 0)
            return client.submit_request(client.sign_transfer("0-1", "1-1", LARGE_AMOUNT)).code

        def read_log(member):
            return (cluster.get_home(member) / "start.log").read_text()

        cluster.start_replicas(cluster.members)
        cluster.start_archives([0])
        with apply_load(cluster):
            for member in cluster.members:
                install_release(member, next_binary, 7)
                assert ("the peer's release" in read_log(member)) == (member > 0)
            cluster.wait_for_snapshot(3)
            install_release(3, current_binary, 6)
            wait_for_two_epochs()
            result = cluster.submit_proposal("rules", "--version", 7, expected_code=3)
            assert result["code"] == "rules_unsupported"
            install_release(3, next_binary, 7)
            wait_for_two_epochs()
            assert pay_large_amount() == "insufficient_funds"

            cluster.submit_proposal("rules", "--version", 7)
            # It still runs the previous release, and must not stay up without archiving.
            assert cluster.archives[0].wait(TIMEOUT_S) == 1
            cluster.start_archives([0])
            cluster.wait_until(
                "version 7 is active",
                lambda: all(
                    cluster.get_status(own)["rules_version"] == 7 for own in cluster.members
                ),
            )
            assert pay_large_amount() == "amount_limit_exceeded"
            wait_for_two_epochs()

            cluster.stop_replicas([3])
            digests = compute_directory_digests(cluster.get_home(3) / "data")
            command = [current_binary, "start", "--home", cluster.get_home(3)]
            start = subprocess.run(command, capture_output=True, text=True, timeout=60)
            assert start.returncode == 1 and "a newer release has activated" in start.stderr
            assert compute_directory_digests(cluster.get_home(3) / "data") == digests
            cluster.start_replicas([3])
            cluster.wait_for_full_margin()
        assert "rejoin" not in read_log(3)
        assert json.loads(cluster.run_command(3, "audit").stdout)["entry_count"] > 0
