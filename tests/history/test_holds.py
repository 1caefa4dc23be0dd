"""What the peers' spare disk space keeps for a member that is down."""

import time

import pytest

from .cluster import Cluster
from .test_archive_gap import exceed_retentions
from .test_retention import RETENTION_BYTES, wait_for_pruning, wait_for_snapshot

POLICIES = [f"fixed:pbft:{replication}" for replication in ("full", "partial", "coded")]


def create_cluster(directory, policy):
    """Member 0 keeps all history. With four members, each would hold every partial batch."""
    cluster = Cluster(directory, 7 if policy.endswith("partial") else 4, policy)
    for member in cluster.members[1:]:
        cluster.write_config(member, retention_bytes=RETENTION_BYTES)
    return cluster


def pay_stopped_member(cluster):
    cluster.start_replicas(cluster.members)
    cluster.pay_transfers(2, 3, 1, 100)
    wait_for_pruning(cluster, cluster.members[1:])
    cluster.stop_replicas([0])
    cluster.pay_transfers(2, 0, 20, 50_000)
    exceed_retentions(cluster)


def prune_without_spare_space(cluster):
    """Make the members from 2 on prune the credits of bank 0."""
    height = max(height for height, _ in cluster.payments[0].values())
    others = cluster.members[2:]
    for settings in ({"reserve_bytes": 1 << 62}, {}):
        cluster.stop_replicas(others)
        for member in others:
            cluster.write_config(member, retention_bytes=RETENTION_BYTES, **settings)
        cluster.spawn_replicas(others)
        cluster.wait_until(
            "the members without spare space have pruned the credits",
            lambda: all(
                cluster.get_status(member).get("oldest_height", 0) > height for member in others
            ),
        )


@pytest.mark.parametrize("policy", POLICIES)
def test_stopped_payee_without_an_archive_gets_its_remittances(tmp_path, policy):
    with create_cluster(tmp_path, policy) as cluster:
        pay_stopped_member(cluster)
        cluster.start_replicas([0])
        cluster.wait_for_full_margin()
        wait_for_pruning(cluster, cluster.members[1:])
        assert cluster.assert_payments(0) == 20


@pytest.mark.parametrize("policy", POLICIES)
def test_spare_space_of_one_peer_suffices_for_the_remittances(tmp_path, policy):
    with create_cluster(tmp_path, policy) as cluster:
        pay_stopped_member(cluster)
        prune_without_spare_space(cluster)
        cluster.start_replicas([0])
        cluster.wait_for_full_margin()
        wait_for_pruning(cluster, [1])
        assert cluster.assert_payments(0) == 20


def test_requests_of_a_stopped_payee_are_copied_beyond_the_background_rate(tmp_path):
    """At that rate the copies would take a quarter of an hour, and pruning waits a minute."""
    with create_cluster(tmp_path, "fixed:pbft:coded") as cluster:
        cluster.write_config(1, fill_bytes_per_s=1_000, retention_bytes=RETENTION_BYTES)
        cluster.start_replicas(cluster.members[1:])
        for _ in range(20):
            cluster.pay_transfers(2, 0, 1, 50_000)
        for _ in range(3):
            cluster.pay_transfers(2, 3, 30, 50_000)
            wait_for_snapshot(cluster, 1)
        prune_without_spare_space(cluster)
        cluster.start_replicas([0])
        cluster.wait_for_full_margin()
        assert cluster.assert_payments(0) == 20


@pytest.mark.parametrize("policy", POLICIES)
def test_archive_gets_its_open_bucket_after_the_loss_of_the_data_directory(tmp_path, policy):
    with create_cluster(tmp_path, policy) as cluster:
        # Pruning would archive the open bucket early.
        cluster.write_config(0, retention_bytes=1 << 30, archive_directory="archive")
        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(2, 0, 20, 50_000)
        cluster.pay_transfers(2, 3, 40, 50_000)

        def pay_and_check():
            cluster.pay_transfers(2, 3, 1, 50_000)
            # The peers take snapshots and prune within these blocks only if they are far apart.
            time.sleep(0.3)
            return cluster.get_status(0)["certified_height"] > 200

        cluster.wait_until("the first bucket is nearly complete", pay_and_check)
        cluster.replace_disks([0])
        cluster.wait_for_full_margin()
        wait_for_pruning(cluster, [1, 2, 3])
        assert cluster.assert_payments(0) == 20
        audit = cluster.run_command(0, "audit")
    assert audit.returncode == 0, audit.stdout


def test_member_need_not_fetch_what_it_holds_for_another_to_be_healthy(tmp_path):
    """At its background rate, the held blocks would take longer than the timeout."""
    with Cluster(tmp_path, 7, "fixed:pbft:full") as cluster:
        for member in cluster.members:
            rate = 40_000 if member == 4 else 0
            cluster.write_config(member, fill_bytes_per_s=rate, retention_bytes=RETENTION_BYTES)
        cluster.write_config(0, retention_bytes=RETENTION_BYTES, archive_directory="archive")
        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(2, 3, 1, 100)
        wait_for_pruning(cluster, cluster.members[1:])
        cluster.stop_replicas([0, 4])
        cluster.pay_transfers(2, 3, 400, 50_000)
        exceed_retentions(cluster)
        cluster.start_replicas([4])
        cluster.pay_until(
            "only member 0 is faulty", lambda: cluster.get_status(4)["fault_margin"] == 1
        )
