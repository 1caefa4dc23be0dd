"""What the audit expects of a member's disk, and of a copy of its archive."""

import json
import shutil
import signal

from .cluster import Cluster
from .test_copies import ARCHIVE
from .test_retention import RETENTION_BYTES, wait_for_snapshot


def prune_segments(cluster):
    cluster.pay_transfers(2, 3, 1, 50_000)
    segment = max(cluster.get_home(0).glob("data/log/*/*.log"))
    cluster.pay_until(f"{segment} is pruned", lambda: not segment.exists())


def test_older_copy_of_an_archive_passes_unless_it_replaces_the_archive(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.write_config(0, **ARCHIVE)
        archive, copy = cluster.get_home(0) / "archive", tmp_path / "copy"
        cluster.start_replicas(cluster.members)
        prune_segments(cluster)
        cluster.stop_replicas([0])
        shutil.copytree(archive, copy)
        height = cluster.get_status(1)["certified_height"]
        cluster.start_replicas([0])
        cluster.pay_until(
            "a later block is certified",
            lambda: cluster.get_status(0)["certified_height"] > height + 1,
        )
        prune_segments(cluster)
        cluster.wait_for_full_margin()
        cluster.stop_replicas(cluster.members, signal.SIGTERM)

        def audit_directory(directory):
            return cluster.run_command(0, "audit", "--archive-directory", directory)

        audit = audit_directory(copy)
        assert audit.returncode == 0, audit.stdout
        assert json.loads(audit.stdout)["first_uncopied_height"] > 1
        shutil.rmtree(archive)
        copy.rename(archive)
        copy.mkdir()
        assert [audit_directory(path).returncode for path in (archive, copy)] == [5, 5]


def test_copy_of_an_archive_needs_no_block_below_its_start_height(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.write_config(0, retention_bytes=RETENTION_BYTES)
        cluster.start_replicas(cluster.members)
        prune_segments(cluster)
        cluster.stop_replicas([0])
        audit = cluster.run_command(0, "audit")
        start_height = json.loads(audit.stdout)["missing_heights"][0]["end"] + 1
        cluster.write_config(0, archive_start_height=start_height, **ARCHIVE)
        cluster.start_replicas([0])
        prune_segments(cluster)
        cluster.wait_for_full_margin()
        cluster.stop_replicas(cluster.members, signal.SIGTERM)
        copy = shutil.copytree(cluster.get_home(0) / "archive", tmp_path / "copy")
        for height, expected in [(start_height, 0), (start_height - 1, 5)]:
            cluster.write_config(0, archive_start_height=height, **ARCHIVE)
            audit = cluster.run_command(0, "audit", "--archive-directory", copy)
            assert audit.returncode == expected, audit.stdout


def test_audit_reports_the_lost_copies_of_a_substitute(tmp_path):
    with Cluster(tmp_path, 7, "fixed:pbft:partial") as cluster:
        cluster.start_replicas(cluster.members)
        # The owner of a batch is one of its holders, and an empty disk voids its acks.
        cluster.pay_transfers(6, 6, 20, 50_000)
        wait_for_snapshot(cluster, 0)
        cluster.write_config(6, fill_bytes_per_s=1_000)
        cluster.stop_replicas([6])

        def list_copies(member):
            return list(cluster.get_home(member).glob("data/history/*/*.payloads"))

        def count_copied_bytes(member):
            return sum(path.stat().st_size for path in list_copies(member))

        def has_acknowledged_substitutes(height):
            cluster.pay_transfers(0, 0, 1, 100)
            status = cluster.get_status(0)
            return 6 in status["replaced_holders"] and status["replicated_height"] >= height

        def replace_holder():
            """Return whether it was stopped before its new ack."""
            cluster.erase_data(6)
            cluster.start_replicas([6])
            cluster.stop_replicas([6])
            cluster.pay_transfers(0, 0, 1, 100)
            height = cluster.get_status(0)["certified_height"]
            cluster.wait_until("member 6 is replaced", lambda: has_acknowledged_substitutes(height))
            return max(map(count_copied_bytes, range(6))) > 50_000

        cluster.wait_until("a substitute has copies", replace_holder)
        member = max(range(6), key=count_copied_bytes)
        # The audit reads the ack from the latest snapshot.
        wait_for_snapshot(cluster, member)
        cluster.stop_replicas(range(6), signal.SIGTERM)
        assert cluster.run_command(member, "audit").returncode == 0
        for path in list_copies(member):
            path.unlink()
        audit = cluster.run_command(member, "audit")
    assert json.loads(audit.stdout)["missing_batch_count"] > 0
    assert audit.returncode == 5


def test_audit_reports_pending_copies(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        cluster.write_config(0, fill_bytes_per_s=1_000)
        for member in (2, 3):
            cluster.write_config(member, retention_bytes=RETENTION_BYTES)
        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(2, 3, 20, 50_000)
        cluster.pay_until(
            "member 0 copies", lambda: cluster.get_status(0)["payload_backlog_blocks"] > 20
        )
        cluster.pay_until(
            "a snapshot has saved the queued heights",
            lambda: json.loads(cluster.run_command(0, "audit").stdout)["missing_copy_count"],
        )
        cluster.stop_replicas([0], signal.SIGTERM)
        audit = cluster.run_command(0, "audit")
    assert json.loads(audit.stdout)["missing_copy_count"] > 0
