"""Changes the members of a cluster to another release under load, and then activates its rules."""

import contextlib
import functools
import hashlib
import itertools
import json
import os
import signal
import subprocess
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import wulan

from .cluster import HTTP_OPENER, TIMEOUT_S
from .earlier_payments import EarlierPayments, create_client, get_first_position, read_balance

PREVIOUS_RELEASE = "0.6.0"
RULES_VERSION = 7
LINK_VERSION = 6
# A benchmark sets it. A test on a busy machine cannot.
MAX_GAP_S = float(os.environ.get("WULAN_TEST_MAX_GAP_S", "inf"))


@contextlib.contextmanager
def apply_load(cluster):
    """Every bank pays the next one. Checks each result, and at the end repeats and the balances."""
    is_stopping = threading.Event()

    def pay_next_bank(bank):
        client, payer = create_client(cluster, bank), f"{bank}-3"
        payee = f"{(bank + 1) % len(cluster.members)}-2"
        initial_balance, times = read_balance(client, payer), [time.monotonic()]
        positions = {}

        def pay_references(references):
            results = client.submit_requests(
                [
                    client.sign_transfer(payer, payee, 1, bytes(900), reference=own)
                    for own in references
                ]
            )
            assert {result.status for result in results} == {wulan.Status.SETTLED}, results
            return list(map(get_first_position, results))

        while not is_stopping.wait(0.02):
            references = [str(uuid.uuid4()) for _ in range(10)]
            positions.update(zip(references, pay_references(references), strict=True))
            times.append(time.monotonic())
        repeated = list(positions)[:: len(positions) // 200 + 1]
        assert pay_references(repeated) == [positions[reference] for reference in repeated]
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


def wait_for_two_epochs(cluster):
    epoch = cluster.get_status(0)["epoch"]
    cluster.pay_until("two epochs", lambda: cluster.get_status(0)["epoch"] >= epoch + 2)


def list_rules_versions(cluster):
    return {cluster.get_status(member)["rules_version"] for member in cluster.members}


def wait_for_support(cluster, member, version):
    cluster.wait_until(
        f"member {member} has advertised version {version}",
        lambda: cluster.get_status(0)["members"][member]["supported_rules_version"] == version,
    )


def activate_rules(cluster):
    for member in cluster.members:
        wait_for_support(cluster, member, RULES_VERSION)
    wait_for_two_epochs(cluster)
    assert max(list_rules_versions(cluster)) < RULES_VERSION
    cluster.submit_proposal("rules", "--version", RULES_VERSION)
    cluster.wait_until("the activation", lambda: list_rules_versions(cluster) == {RULES_VERSION})


def assert_no_malformed_message(cluster, member):
    url = f"http://{cluster.operator_addresses[member]}/metrics"
    assert b"\nwulan_malformed_peer_messages_total 0\n" in HTTP_OPENER.open(url).read()


def upgrade_in_turn(cluster, new_binary):
    """The stopped `cluster` has the previous release, which WULAN_BINARY names at first."""
    old_binary = os.environ["WULAN_BINARY"]

    def install_release(member, binary):
        assert_no_malformed_message(cluster, member)
        cluster.stop_replicas([member], signal.SIGTERM)
        os.environ["WULAN_BINARY"] = binary
        cluster.start_replicas([member])
        cluster.wait_for_full_margin()
        wait_for_support(cluster, member, RULES_VERSION - (binary == old_binary))

    def has_link_versions(upgraded_count):
        versions = [own["link"]["link_version"] for own in cluster.get_status(0)["members"]]
        return versions[1:] == [
            LINK_VERSION - (own >= upgraded_count) for own in cluster.members[1:]
        ]

    cluster.start_replicas(cluster.members)
    cluster.start_archives([0])
    payments = EarlierPayments(cluster)
    with apply_load(cluster):
        for member in cluster.members:
            install_release(member, new_binary)
            cluster.wait_until(
                "the link versions", functools.partial(has_link_versions, member + 1)
            )
            payments.check_repeats()
            # From here on, both releases exchange shards instead of full batches.
            if member == 2:
                cluster.submit_proposal("replication", "--pin", "coded")
        cluster.wait_for_snapshot(3)
        install_release(3, old_binary)
        wait_for_two_epochs(cluster)
        result = cluster.submit_proposal("rules", "--version", RULES_VERSION, expected_code=3)
        assert result["code"] == "rules_unsupported"
        # Both releases must compute the same snapshot.
        cluster.wait_for_snapshot(3)
        payments.open_reservation()
        install_release(3, new_binary)

        # It still runs the previous release, and must not stay up without archiving.
        old_archive = cluster.archives.pop(0)
        try:
            assert old_archive.poll() is None
            activate_rules(cluster)
            assert old_archive.wait(TIMEOUT_S) == 1
        finally:
            old_archive.kill()
        cluster.start_archives([0])
        payments.accept_reservation()
        payments.check_repeats()
        cluster.wait_for_snapshot(3)

        cluster.stop_replicas([3])
        digests = compute_directory_digests(cluster.get_home(3) / "data")
        command = [old_binary, "start", "--home", cluster.get_home(3)]
        start = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert start.returncode == 1 and "a newer release has activated" in start.stderr, start
        assert compute_directory_digests(cluster.get_home(3) / "data") == digests
        cluster.start_replicas([3])
        cluster.wait_for_full_margin()
    payments.check_repeats()
    cluster.wait_for_archive(cluster.get_status(0)["certified_height"], 0)
    for member in cluster.members:
        assert_no_malformed_message(cluster, member)
        assert "rejoin" not in read_log(cluster, member)
    assert json.loads(cluster.run_command(3, "audit").stdout)["entry_count"] > 0
