"""Pruning and restores on four replicas, of which one may fail."""

import shutil

import pytest

from .cluster import Cluster

RETENTION_BYTES = 500_000


def wait_for_pruning(cluster, members):
    """Return a height that `members` have pruned, and that follows all earlier payments."""
    height = max(height for payments in cluster.payments for height, _ in payments.values())
    cluster.pay_until(
        f"members {members} have pruned block {height}",
        lambda: all(cluster.get_oldest_height(member) > height for member in members),
    )
    return height


def wait_for_snapshot(cluster, member):
    height = cluster.get_status(member)["certified_height"]
    cluster.pay_until(
        "the next snapshot", lambda: cluster.get_status(member)["snapshot_height"] > height
    )


def test_pruning_waits_for_a_slow_payee(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        for member in (0, 2, 3):
            cluster.write_config(member, retention_bytes=RETENTION_BYTES)
        cluster.write_config(1, fill_bytes_per_s=500_000)
        cluster.start_replicas(cluster.members)
        for _ in range(6):
            cluster.pay_transfers(0, 1, 20, 50_000)
        wait_for_pruning(cluster, [0, 2, 3])
        assert cluster.assert_payments(1) == 120


def test_payee_fetches_released_remittances_beyond_its_background_rate(tmp_path):
    """At that rate the copies would take over half an hour."""
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        for member in (0, 2, 3):
            cluster.write_config(member, retention_bytes=RETENTION_BYTES)
        cluster.write_config(1, fill_bytes_per_s=4_000)
        cluster.start_replicas(cluster.members)
        for _ in range(160):
            cluster.pay_transfers(0, 1, 1, 50_000)
        wait_for_pruning(cluster, [0, 2, 3])
        assert cluster.assert_payments(1) == 160


def test_two_short_retentions_do_not_endanger_what_the_others_retain(tmp_path):
    """Without the owner, one shard remains of the two that decode a remittance."""
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        for member in (2, 3):
            cluster.write_config(member, retention_bytes=RETENTION_BYTES)
        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(0, 0, 5, 10_000)
        cluster.pay_transfers(2, 3, 20, 50_000)
        wait_for_pruning(cluster, [2, 3])
        for member in (0, 1):
            cluster.wait_for_full_margin()
            cluster.replace_disks([member])
            assert cluster.assert_payments(0) == 5
        cluster.wait_for_full_margin()
        # Their shares exist again only if they were assembled from single requests.
        for member in (0, 1):
            audit = cluster.run_command(member, "audit")
            assert audit.returncode == 0, audit.stdout


def test_history_that_all_have_pruned_is_owed_by_nobody(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        for member in cluster.members:
            cluster.write_config(member, retention_bytes=RETENTION_BYTES)
        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(2, 3, 40, 50_000)
        wait_for_pruning(cluster, cluster.members)
        for member in cluster.members:
            cluster.write_config(member)
            cluster.replace_disks([member])
            cluster.wait_for_full_margin()
        cluster.pay_transfers(0, 1, 3, 100)
        assert len(cluster.read_remittances(1, "oldest")) == 3


def test_oldest_block_of_a_restored_member_follows_its_lost_remittances(tmp_path):
    """Member 1 supplies the pruned blocks, but its one shard yields no remittance."""
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        for member in (0, 2, 3):
            cluster.write_config(member, retention_bytes=RETENTION_BYTES)
        cluster.start_replicas(cluster.members)
        for _ in range(10):
            cluster.pay_transfers(0, 0, 1, 10_000)
        cluster.pay_transfers(2, 3, 20, 50_000)
        wait_for_pruning(cluster, [0, 2, 3])
        cluster.write_config(0)
        cluster.replace_disks([0])
        cluster.pay_transfers(1, 0, 3, 100)
        cluster.wait_for_full_margin()
        assert len(cluster.read_remittances(0, "oldest")) >= 3


@pytest.mark.xfail(reason="B266: lost batches do not raise the oldest position", strict=False)
def test_oldest_block_of_a_restored_holder_follows_its_lost_batches(tmp_path):
    """Member 6 supplies the pruned blocks. It is down for the payments, so it is no holder."""
    with Cluster(tmp_path, 7, "fixed:pbft:partial") as cluster:
        pruning_members = range(6)
        for member in pruning_members:
            cluster.write_config(member, retention_bytes=RETENTION_BYTES)
        cluster.start_replicas(cluster.members)
        cluster.stop_replicas([6])
        for _ in range(3):
            cluster.pay_transfers(0, 0, 1, 10_000)
        cluster.start_replicas([6])
        cluster.pay_transfers(2, 3, 20, 50_000)
        wait_for_pruning(cluster, pruning_members)
        cluster.write_config(0)
        cluster.replace_disks([0])
        cluster.pay_transfers(1, 0, 3, 100)
        cluster.wait_for_full_margin()
        assert len(cluster.read_remittances(0, "oldest")) >= 3


def test_restored_member_fetches_the_blocks_just_below_a_gap(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        for member in (1, 2, 3):
            cluster.write_config(member, retention_bytes=RETENTION_BYTES)
        cluster.start_replicas(cluster.members)
        cluster.pay_until("block 40", lambda: cluster.get_status(0)["certified_height"] > 40)
        # Peers keep the blocks of an outage, so the gap comes from a restore.
        cluster.stop_replicas([0])
        data_directory = cluster.get_home(0) / "data"
        shutil.copytree(data_directory, tmp_path / "backup")
        cluster.start_replicas([0])
        cluster.pay_transfers(2, 3, 20, 50_000)
        wait_for_pruning(cluster, [1, 2, 3])
        cluster.stop_replicas([0])
        shutil.rmtree(data_directory)
        (tmp_path / "backup").rename(data_directory)
        cluster.start_replicas([0])
        cluster.wait_for_full_margin()
        cluster.write_config(1)
        cluster.replace_disks([1])
        cluster.wait_for_full_margin()
        counts = [cluster.get_status(member)["missing_height_count"] for member in (0, 1)]
        assert counts[0] == counts[1] > 0


def test_unavailable_archive_is_a_fault_although_no_peer_has_its_blocks(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.write_config(0, retention_bytes=4 * RETENTION_BYTES, archive_directory="archive")
        for member in (1, 2, 3):
            cluster.write_config(member, retention_bytes=RETENTION_BYTES)
        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(2, 3, 60, 50_000)
        wait_for_pruning(cluster, [1, 2, 3])
        cluster.wait_for_full_margin()
        (cluster.get_home(0) / "archive").rename(tmp_path / "unmounted")
        # These rounds outlast several exchanges of claims. The peers hold their unarchived blocks.
        for _ in range(8):
            cluster.pay_transfers(2, 3, 20, 50_000)
            wait_for_snapshot(cluster, 1)
        assert cluster.get_status(1)["member_health"][0] != "healthy"
        (tmp_path / "unmounted").rename(cluster.get_home(0) / "archive")
        cluster.wait_for_full_margin()
