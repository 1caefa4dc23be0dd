"""Files that are lost or damaged at a running member, and that no terminal reads."""

import shutil

from .cluster import Cluster, flip_byte
from .s3 import IS_S3_SERVER_RUNNING


def test_upload_that_a_crash_interrupted_is_completed(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        if IS_S3_SERVER_RUNNING:
            cluster.create_s3_archive(1)
        cluster.start_replicas(cluster.members)
        cluster.start_archives([1])
        height = cluster.pay_transfers(0, 1, 1, 1_000)
        cluster.wait_for_archive(height, 1)
        cluster.stop_archives([1])
        # This file is uploaded last.
        path = cluster.list_segment_files(1, "data", height)["blocks"]
        name = path.relative_to(cluster.get_home(1) / "data")
        if IS_S3_SERVER_RUNNING:
            cluster.relays[1].delete_object(str(name))
        else:
            (cluster.get_home(1) / "archive" / name).unlink()
        [run] = cluster.expect_exit(0, 1, "archive", "restore")["archived_heights"]
        assert run["start"] == 1 <= height <= run["end"]


def test_archive_repairs_each_file_from_the_data_directory_or_from_other_archives(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        cluster.write_config(1, archive={"scrub_period_s": 1})
        cluster.start_replicas(cluster.members)
        cluster.start_archives([1])
        height = cluster.pay_transfers(0, 1, 1, 1_000)
        cluster.wait_for_archive(height, 1)
        files = cluster.list_segment_files(1, "archive", height)
        contents = files["remittances"].read_bytes()
        remittance = contents[contents.index(b"\xffWE\x01") :][:1_290]

        def assert_repair(damage_file, path):
            count = cluster.get_archive_status(1)["damaged_segment_count"]
            damage_file(path)
            cluster.wait_until(
                f"the loss of {path} is found",
                lambda: cluster.get_archive_status(1)["damaged_segment_count"] > count,
            )
            cluster.wait_until("it is repaired", lambda: cluster.has_complete_archive(1, height))
            assert remittance in files["remittances"].read_bytes()

        assert_repair(flip_byte, files["share"])
        cluster.start_archives([2, 3])
        cluster.start_pruning()
        cluster.wait_for_pruning(height)
        for path in files.values():
            assert_repair(flip_byte, path)
            assert_repair(lambda path: path.unlink(), path)
        cluster.expect_exit(0, 1, "audit")


def test_deleted_archive_files_are_reported_until_they_are_written_again(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_members(cluster.members)
        cluster.start_pruning()
        height = cluster.pay_transfers(2, 0, 20, 50_000)
        cluster.wait_for_pruning(height)
        cluster.wait_for_archive(height, 0)
        cluster.stop_archives([1, 2, 3])
        shutil.move(cluster.get_home(0) / "archive/segments", tmp_path / "lost")
        cluster.wait_until(
            "the loss is found", lambda: cluster.get_status(0)["archive"]["missing_heights"]
        )
        assert cluster.expect_exit(5, 0, "archive", "status")["missing_heights"][0]["start"] == 1
        cluster.start_archives([3])
        cluster.wait_for_archive(height, 0)
        cluster.stop_archives([3])
        assert cluster.assert_payments(0) == 20


def test_margin_is_lower_until_deleted_segments_are_fetched_again(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        # At this rate the repair takes seconds.
        cluster.write_config(0, replica={"history_fill_bytes_per_s": 300_000})
        cluster.start_replicas(cluster.members)
        height = max(cluster.pay_transfers(2, 0, 2, 50_000) for _ in range(10))
        cluster.wait_for_sealing(height, 0)
        for _ in range(3):
            cluster.wait_for_snapshot(0)
        cluster.wait_for_full_margin()
        for path in cluster.get_home(0).glob("data/segments/*/*.share"):
            path.unlink()
        cluster.wait_until("the margin is 0", lambda: not cluster.has_full_margin(1))
        cluster.wait_for_full_margin()
        assert cluster.assert_payments(0) == 20
        cluster.wait_until(
            "the audit passes", lambda: cluster.run_command(0, "audit").returncode == 0
        )
