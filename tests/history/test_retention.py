"""Pruning and restores on four replicas, of which one may fail."""

import shutil

import pytest

from .cluster import Cluster


def test_nothing_is_deleted_by_default(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        cluster.start_members(cluster.members)
        for _ in range(3):
            height = cluster.pay_transfers(0, 1, 5, 10_000)
            cluster.pay_until(
                "a quorum has attested the payments",
                lambda last=height: cluster.get_status(0)["history"]["archived_height"] >= last,
            )
        assert list(map(cluster.get_watermark, cluster.members)) == [1] * 4
        cluster.stop_archives(cluster.members)
        assert cluster.assert_payments(1) == 15


@pytest.mark.parametrize(("rate", "file_count", "row_count"), [(500_000, 6, 20), (4_000, 160, 1)])
def test_slow_payee_loses_no_remittance_to_pruning(tmp_path, rate, file_count, row_count):
    """At the lower rate, the copies would take over half an hour."""
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        cluster.write_config(1, replica={"history_fill_bytes_per_s": rate})
        cluster.start_members(cluster.members)
        cluster.start_pruning()
        cluster.wait_for_full_margin()
        for _ in range(file_count):
            height = cluster.pay_transfers(0, 1, row_count, 50_000)
            # The backlog of the cache must not lower the margin, even for a while.
            health = cluster.get_status(0).get("member_health", [])
            assert "missing_history" not in health, cluster.describe_members()
        cluster.wait_for_pruning(height)
        cluster.wait_for_full_margin()
        assert cluster.assert_payments(1) == file_count * row_count
        cluster.wait_for_archive(height, 1)


def test_disks_that_are_replaced_by_the_margin_keep_every_remittance(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        cluster.start_replicas(cluster.members)
        # One archive must not let the others prune.
        cluster.start_archives([0])
        cluster.start_pruning()
        cluster.pay_transfers(0, 0, 5, 10_000)
        cluster.wait_for_expiry(cluster.pay_transfers(2, 3, 20, 50_000), 0)
        cluster.stop_archives([0])
        shutil.rmtree(cluster.get_home(0) / "archive")
        (cluster.get_home(0) / "archive.sock").unlink()
        for member in cluster.members:
            cluster.wait_for_full_margin()
            cluster.replace_disks([member])
            assert cluster.assert_payments(0) == 5
        cluster.wait_for_full_margin()
        for member in cluster.members:
            cluster.expect_exit(0, member, "audit")


def test_hosts_that_are_replaced_by_the_margin_keep_every_archived_remittance(tmp_path):
    """Each host loses its data directory and its archive, whose restore takes longer."""
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        for member in cluster.members:
            cluster.write_config(member, archive={"served_bytes_per_s": 200_000})
        cluster.start_members(cluster.members)
        cluster.start_pruning()
        cluster.wait_for_pruning(cluster.pay_transfers(0, 1, 30, 50_000))
        cluster.set_retention("--forever")
        pruned_height = cluster.get_watermark(0) - 1
        for member in cluster.members:
            cluster.wait_for_full_margin()
            for other in cluster.members:
                runs = cluster.get_archive_status(other)["archived_heights"]
                assert runs and runs[0]["start"] == 1 and runs[0]["end"] >= pruned_height, runs
            cluster.stop_members([member])
            cluster.erase_data(member)
            shutil.rmtree(cluster.get_home(member) / "archive")
            (cluster.get_home(member) / "archive.sock").unlink()
            cluster.start_members([member])
        cluster.wait_for_full_margin()
        assert cluster.assert_payments(1) == 30


def test_history_that_all_have_pruned_is_owed_by_nobody(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        cluster.start_replicas(cluster.members)
        cluster.start_pruning("--waive-archives")
        cluster.wait_for_pruning(cluster.pay_transfers(2, 1, 40, 50_000))
        cluster.set_retention("--forever")
        for member in cluster.members:
            cluster.replace_disks([member])
            cluster.wait_for_full_margin()
        cluster.pay_transfers(0, 1, 3, 100)
        assert len(cluster.read_remittances(1, "oldest")) == 3
        assert cluster.expect_exit(4, 1, "feed", 1, "--all")["code"] == "too_old"


@pytest.mark.parametrize("has_old_backup", [False, True])
def test_oldest_block_of_a_restored_member_follows_its_lost_remittances(tmp_path, has_old_backup):
    """The archive of member 1 has the pruned blocks, but its one shard yields no remittance."""
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        cluster.start_replicas(cluster.members)
        cluster.start_archives([1])
        if has_old_backup:
            cluster.start_archives([0])
            cluster.wait_for_archive(1, 0)
            cluster.stop_archives([0])
        height = max(cluster.pay_transfers(0, 0, 1, 10_000) for _ in range(10))
        cluster.wait_for_archive(height, 1)
        cluster.start_pruning("--waive-archives")
        cluster.wait_for_pruning(height)
        cluster.set_retention("--forever")
        cluster.replace_disks([0])
        cluster.start_archives([0])
        cluster.wait_until(
            "the archive has the rows",
            lambda: cluster.get_archive_status(0)["heights_without_share"],
        )
        cluster.pay_transfers(1, 0, 3, 100)

        def is_restored():
            statuses = list(map(cluster.get_status, cluster.members))
            # Members 0 and 1 have the only two archives of coded blocks, so they have no margin.
            margins = [own["fault_margin"] for own in statuses]
            return margins == [0, 0, 1, 1] and statuses[0]["member_health"] == ["healthy"] * 4

        cluster.wait_until("all members are healthy", is_restored)
        assert len(cluster.read_remittances(0, "oldest")) >= 3


def test_member_on_an_old_copy_of_its_disk_needs_only_the_retained_blocks(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_replicas(cluster.members)
        cluster.pay_until("block 40", lambda: cluster.get_status(0)["certified_height"] > 40)
        cluster.stop_replicas([0])
        data_directory = cluster.get_home(0) / "data"
        shutil.copytree(data_directory, tmp_path / "backup")
        cluster.start_replicas([0])
        cluster.start_pruning("--waive-archives")
        cluster.wait_for_pruning(cluster.pay_transfers(2, 3, 20, 50_000))
        cluster.set_retention("--forever")
        cluster.pay_transfers(0, 1, 3, 5_000)
        cluster.stop_replicas([0])
        shutil.rmtree(data_directory)
        (tmp_path / "backup").rename(data_directory)
        cluster.start_replicas([0])
        cluster.wait_for_full_margin()
        cluster.replace_disks([1])
        cluster.wait_for_full_margin()
        expected = [{"start": 1, "end": cluster.get_watermark(2) - 1}]
        for member in (0, 1):
            assert cluster.expect_exit(5, member, "audit")["missing_heights"] == expected
            assert cluster.assert_payments(member, expected[0]["end"] + 1) == 3


def test_disk_use_is_flat_at_a_constant_load(tmp_path):
    """Each round adds 5 MB to every disk, and ends when that is pruned."""
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_members(cluster.members)
        cluster.start_pruning()
        sizes = []
        for _ in range(6):
            cluster.wait_for_pruning(cluster.pay_transfers(2, 0, 100, 50_000))
            sizes.append(cluster.measure_data_bytes(0))
        assert min(sizes[-2:]) < max(sizes[:2]) + 5_000_000, sizes
        assert cluster.assert_payments(0) == 600
