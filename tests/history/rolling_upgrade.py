"""Changes the members of a cluster to another release under load, and then activates its rules."""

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
from unittest import mock

import wulan

from .cluster import HTTP_OPENER, TIMEOUT_S

# A benchmark sets it. A test on a busy machine cannot.
MAX_GAP_S = float(os.environ.get("WULAN_TEST_MAX_GAP_S", "inf"))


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


def read_log(cluster, member):
    return (cluster.get_home(member) / "start.log").read_text()


@mock.patch.dict(os.environ)
def upgrade_in_turn(cluster, new_binary, new_version, has_new_rules, check_installation):
    """The stopped `cluster` has the release of WULAN_BINARY, whose rules precede `new_version`.

    `has_new_rules` tells by a payment which rules are active. `check_installation` gets each
    member that has first started with `new_binary`.
    """
    old_binary = os.environ["WULAN_BINARY"]

    def install_release(member, binary, version):
        url = f"http://{cluster.operator_addresses[member]}/metrics"
        assert b"\nwulan_malformed_peer_messages_total 0\n" in HTTP_OPENER.open(url).read()
        cluster.stop_replicas([member], signal.SIGTERM)
        os.environ["WULAN_BINARY"] = binary
        cluster.start_replicas([member])
        cluster.wait_for_full_margin()
        cluster.wait_until(
            f"member {member} has advertised version {version}",
            lambda: cluster.get_status(0)["members"][member]["supported_rules_version"] == version,
        )

    def wait_for_two_epochs():
        epoch = cluster.get_status(0)["epoch"]
        cluster.wait_until("two epochs", lambda: cluster.get_status(0)["epoch"] >= epoch + 2)

    cluster.start_replicas(cluster.members)
    cluster.start_archives([0])
    with apply_load(cluster):
        for member in cluster.members:
            install_release(member, new_binary, new_version)
            check_installation(member)
        cluster.wait_for_snapshot(3)
        install_release(3, old_binary, new_version - 1)
        wait_for_two_epochs()
        result = cluster.submit_proposal("rules", "--version", new_version, expected_code=3)
        assert result["code"] == "rules_unsupported"
        install_release(3, new_binary, new_version)
        wait_for_two_epochs()
        assert not has_new_rules()

        cluster.submit_proposal("rules", "--version", new_version)
        # It still runs the previous release, and must not stay up without archiving.
        assert cluster.archives[0].wait(TIMEOUT_S) == 1
        cluster.start_archives([0])
        cluster.wait_until(
            f"version {new_version} is active",
            lambda: all(
                cluster.get_status(own)["rules_version"] == new_version for own in cluster.members
            ),
        )
        assert has_new_rules()
        wait_for_two_epochs()

        cluster.stop_replicas([3])
        digests = compute_directory_digests(cluster.get_home(3) / "data")
        command = [old_binary, "start", "--home", cluster.get_home(3)]
        start = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert start.returncode == 1 and "a newer release has activated" in start.stderr, start
        assert compute_directory_digests(cluster.get_home(3) / "data") == digests
        cluster.start_replicas([3])
        cluster.wait_for_full_margin()
    assert "rejoin" not in read_log(cluster, 3)
    assert json.loads(cluster.run_command(3, "audit").stdout)["entry_count"] > 0
