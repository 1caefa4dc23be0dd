"""What the audit expects of a member's disk, of its archive, and of a copy of that."""

import shutil
import signal

from .cluster import Cluster, flip_byte


def stop_with_complete_archive(cluster):
    cluster.set_retention("--forever")
    cluster.wait_for_archive(cluster.get_status(0)["certified_height"], 0)
    cluster.wait_for_full_margin()
    cluster.stop_members(cluster.members, signal.SIGTERM)


def test_older_copy_of_an_archive_passes_unless_it_replaces_the_archive(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        archive, copy = cluster.get_home(0) / "archive", tmp_path / "copy"
        cluster.start_members(cluster.members)
        cluster.wait_for_archive(cluster.pay_transfers(2, 3, 1, 50_000), 0)
        cluster.stop_archives([0])
        shutil.copytree(archive, copy)
        cluster.start_archives([0])
        cluster.start_pruning()
        cluster.wait_for_pruning(cluster.pay_transfers(2, 3, 1, 50_000))
        stop_with_complete_archive(cluster)
        assert cluster.expect_exit(0, 0, "audit", "--archive", copy)["first_uncopied_height"] > 1
        shutil.rmtree(archive)
        shutil.copytree(copy, archive)
        shutil.rmtree(copy / "segments")
        for path in (archive, copy):
            cluster.expect_exit(5, 0, "audit", "--archive", path)


def test_copy_of_an_archive_needs_no_block_below_its_start_height(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_replicas(cluster.members)
        cluster.start_pruning("--waive-archives")
        cluster.wait_for_pruning(cluster.pay_transfers(2, 3, 1, 50_000))
        cluster.set_retention("--forever")
        cluster.wait_for_sealing(cluster.pay_transfers(2, 3, 1, 100), 0)
        start_height = cluster.get_watermark(0)
        cluster.write_config(0, archive={"start_height": start_height})
        cluster.start_archives([0, 1, 2])
        cluster.start_pruning()
        cluster.wait_for_pruning(start_height)
        stop_with_complete_archive(cluster)
        expected = [{"start": 1, "end": start_height - 1}]
        assert cluster.expect_exit(5, 0, "audit")["missing_heights"] == expected
        copy = shutil.copytree(cluster.get_home(0) / "archive", tmp_path / "copy")
        for height, expected_code in [(start_height, 0), (start_height - 1, 5)]:
            cluster.write_config(0, archive={"start_height": height})
            cluster.expect_exit(expected_code, 0, "audit", "--archive", copy)


def test_excluded_blocks_are_not_missing(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_replicas(cluster.members)
        cluster.start_pruning("--waive-archives")
        cluster.wait_for_pruning(cluster.pay_transfers(2, 3, 1, 100))
        cluster.set_retention("--forever")
        for _ in range(2):
            cluster.wait_for_snapshot(0)
        last_height = cluster.get_watermark(0) - 1
        for first_height, expected_code in [(2, 5), (1, 0)]:
            cluster.submit_proposal("exclude-history", f"{first_height}-{last_height}")
            cluster.wait_for_snapshot(0)
            audit = cluster.expect_exit(expected_code, 0, "audit")
            assert audit["excluded_heights"] == [{"start": first_height, "end": last_height}]


def test_audit_reports_damaged_and_lost_files_although_another_copy_is_intact(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        cluster.start_members(cluster.members)
        cluster.start_pruning()
        pruned_height = cluster.pay_transfers(2, 0, 10, 50_000)
        cluster.wait_for_pruning(pruned_height)
        cluster.set_retention("--forever")
        retained_height = cluster.pay_transfers(2, 0, 10, 50_000)
        # The log keeps the blocks since the previous snapshot.
        for _ in range(3):
            cluster.wait_for_snapshot(0)
        stop_with_complete_archive(cluster)
        cluster.expect_exit(0, 0, "audit")
        archived = cluster.list_segment_files(0, "archive", pruned_height).values()
        retained = cluster.list_segment_files(0, "data", retained_height).values()
        assert (len(archived), len(retained)) == (3, 2)
        for path in [*archived, *retained]:
            content = path.read_bytes()
            flip_byte(path, len(content) // 2)
            assert path.name in cluster.expect_exit(6, 0, "audit")["message"]
            path.unlink()
            audit = cluster.expect_exit(5, 0, "audit")
            key = (
                "missing_own_request_count" if path.suffix == ".remittances" else "missing_heights"
            )
            assert audit[key], audit
            path.write_bytes(content)
        cluster.expect_exit(0, 0, "audit")
