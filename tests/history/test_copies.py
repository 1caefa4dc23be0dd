"""The full copies of coded payloads that two of four members have pruned."""

import json
import signal
import time

import pytest

from .cluster import Cluster
from .test_retention import RETENTION_BYTES, wait_for_pruning

ARCHIVE = {"retention_bytes": RETENTION_BYTES, "archive_directory": "archive"}


def restart_member(cluster, member, **settings):
    cluster.stop_replicas([member])
    cluster.write_config(member, **settings)
    cluster.start_replicas([member])


def archive_first_payments(cluster, members):
    """Return the name of their last bucket. Members 0 and 1 are no party, and get only shards."""
    cluster.pay_transfers(2, 3, 10, 50_000)
    bucket = f"{max(height for height, _ in cluster.payments[3].values()) // 256:012}"

    def has_pruned_data():
        cluster.pay_transfers(2, 3, 1, 10_000)
        homes = map(cluster.get_home, members)
        return not any(list(home.glob(f"data/history/*/{bucket}.*")) for home in homes)

    cluster.wait_until("that bucket is only in the archives", has_pruned_data)
    return bucket


def drop_archive(cluster, member):
    """The member then has pruned what only its archive holds, without any announcement."""
    restart_member(cluster, member, retention_bytes=RETENTION_BYTES)


def test_margin_waits_for_the_copies_of_what_was_pruned_early(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        for member in cluster.members:
            cluster.write_config(member, fill_bytes_per_s=1_000 if member < 2 else 0, **ARCHIVE)
        cluster.start_replicas(cluster.members)
        archive_first_payments(cluster, [2, 3])
        for member in (2, 3):
            drop_archive(cluster, member)
        cluster.wait_until(
            "member 0 copies", lambda: cluster.get_status(0)["payload_backlog_blocks"] > 20
        )
        for _ in range(50):
            assert not cluster.has_full_margin(0)
            time.sleep(0.1)
        audit = cluster.run_command(0, "audit")
        assert audit.returncode == 5
        assert "that other members prune" in json.loads(audit.stdout)["message"]
        # The claim of member 3 is unknown after the restart, which must not clear the due copies.
        cluster.stop_replicas([0, 3])
        cluster.start_replicas([0])
        time.sleep(5)
        assert cluster.run_command(0, "audit").returncode == 5
        cluster.start_replicas([3])
        for member in (0, 1):
            restart_member(cluster, member, **ARCHIVE)
        cluster.wait_for_full_margin()
        cluster.wait_until(
            "the audit passes", lambda: cluster.run_command(0, "audit").returncode == 0
        )


@pytest.mark.parametrize("restarts_member_1", [False, True])
def test_skipped_copies_are_made_once_a_second_member_retains_them(tmp_path, restarts_member_1):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        for member in cluster.members:
            cluster.write_config(member, **ARCHIVE)
        cluster.start_replicas(cluster.members)
        archive_first_payments(cluster, [0, 2, 3])
        for member in (0, 2, 3):
            drop_archive(cluster, member)
        wait_for_pruning(cluster, [0, 2, 3])
        if restarts_member_1:
            cluster.stop_replicas([1])
        cluster.stop_replicas([0])
        cluster.write_config(0, **ARCHIVE)
        cluster.start_replicas([0, 1] if restarts_member_1 else [0])
        cluster.wait_for_full_margin()
        drop_archive(cluster, 0)
        # No other replica has these blocks, so the user must choose this one.
        feed = cluster.run_command(3, "feed", 3, "--limit", 1, "--replica", 1)
    assert feed.returncode == 0, feed.stdout
    row = json.loads(feed.stdout)["rows"][0]
    assert row["reference"].startswith("R1-")
    assert row["remittance"] == cluster.payments[3][row["reference"]][1]


def test_audit_reports_lost_copies(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        for member in cluster.members:
            settings = ARCHIVE if member < 2 else {"retention_bytes": RETENTION_BYTES}
            cluster.write_config(member, **settings)
        cluster.start_replicas(cluster.members)
        bucket = archive_first_payments(cluster, cluster.members)
        wait_for_pruning(cluster, [2, 3])
        cluster.stop_replicas([0], signal.SIGTERM)
        assert cluster.run_command(0, "audit").returncode == 0
        paths = list(cluster.get_home(0).glob(f"archive/*/{bucket}.payloads"))
        for path in paths:
            path.write_bytes(bytes(path.stat().st_size))
        assert cluster.run_command(0, "audit").returncode == 6
        for path in paths:
            path.unlink()
        audit = cluster.run_command(0, "audit")
    assert audit.returncode == 5
    assert json.loads(audit.stdout)["missing_copy_count"] > 0


def test_margin_counts_unannounced_pruning_between_similar_retentions(tmp_path):
    """Three of seven shards remain, and a payload needs all three."""
    with Cluster(tmp_path, 7, "fixed:pbft:coded") as cluster:
        for member in cluster.members:
            rate = 1_000 if member in (0, 1, 6) else 0
            cluster.write_config(member, fill_bytes_per_s=rate, archive_start_height=2, **ARCHIVE)
        cluster.start_replicas(cluster.members)
        archive_first_payments(cluster, [2, 3, 4, 5])
        height = cluster.get_status(0)["certified_height"]
        cluster.pay_until(
            "the later blocks are the majority",
            lambda: cluster.get_status(0)["certified_height"] > 2 * height,
        )
        for member in (2, 3, 4, 5):
            restart_member(cluster, member, archive_start_height=height, **ARCHIVE)
        cluster.wait_until("the margin is 0", lambda: cluster.get_status(0)["fault_margin"] >= 0)
        for _ in range(100):
            assert cluster.get_status(0)["fault_margin"] <= 0
            time.sleep(0.1)
        for member in (0, 1, 6):
            restart_member(cluster, member, archive_start_height=2, **ARCHIVE)
        cluster.wait_for_full_margin()
