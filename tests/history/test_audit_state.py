"""An audit that continues an earlier one passes only what one of them has verified."""

import json
import os
import shutil
import signal
import subprocess

from .cluster import Cluster, flip_byte
from .test_copied_directories import copy_directories, restore_directories


def test_state_keeps_no_verdict_on_what_was_not_verified(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        data, state = cluster.get_home(0) / "data", tmp_path / "state.json"
        cluster.start_replicas(cluster.members)
        height = cluster.pay_transfers(2, 3, 1, 1_000)
        for _ in range(5):
            cluster.wait_for_snapshot(0)
        cluster.stop_replicas(cluster.members, signal.SIGTERM)
        expected = cluster.expect_exit(0, 0, "audit")

        def run_audit(expected_code):
            return cluster.expect_exit(expected_code, 0, "audit", "--state", state)

        # A gap that is filled after the first audit.
        paths = list(cluster.list_segment_files(0, "data", height).values())
        contents = [path.read_bytes() for path in paths]
        log = (data / "log").rename(tmp_path / "log")
        for path in paths:
            path.unlink()
        cluster.run_command(0, "audit", "--state", state)
        assert state.exists()
        log.rename(data / "log")
        for path, content in zip(paths, contents, strict=True):
            path.write_bytes(content)
        assert run_audit(0)["decision_count"] == expected["decision_count"]

        # A violation that is found after the blocks are verified.
        state.unlink()
        path = min(data.glob("states/*"))
        flip_byte(path, path.stat().st_size - 1)
        for _ in range(2):
            assert "chain state" in run_audit(6)["message"]


def test_state_of_an_abandoned_chain_gives_no_verdict(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        state, later_state = tmp_path / "state.json", tmp_path / "later.json"

        def pay_up_to(height):
            cluster.pay_until(
                f"block {height}", lambda: cluster.get_status(0)["certified_height"] > height
            )

        cluster.start_replicas(cluster.members)
        height = cluster.pay_transfers(0, 1, 1, 100)
        cluster.stop_replicas(cluster.members, signal.SIGTERM)
        copy_directories(cluster, cluster.members)
        cluster.start_replicas(cluster.members)
        pay_up_to(height + 50)
        abandoned_height = cluster.expect_exit(0, 0, "audit", "--state", state)["last_height"]
        shutil.copy(state, later_state)
        cluster.stop_replicas(cluster.members, signal.SIGTERM)
        restore_directories(cluster, cluster.members)
        expected = cluster.expect_exit(0, 0, "audit")["last_height"]
        assert cluster.expect_exit(0, 0, "audit", "--state", state)["last_height"] == expected
        cluster.start_replicas(cluster.members)
        pay_up_to(abandoned_height + 10)
        result = cluster.run_command(0, "audit", "--state", later_state)
        assert (result.returncode, "delete that file" in result.stderr) == (1, True)


def test_index_of_a_segment_that_was_open_is_verified(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        arguments = ("audit", "--state", tmp_path / "state.json")
        cluster.start_replicas(cluster.members)
        cluster.submit_proposal("retention", "--forever", "--max-segment-duration-s", 3_600)
        height = cluster.pay_transfers(2, 3, 1, 1_000)
        for _ in range(2):
            cluster.wait_for_snapshot(0)
        assert cluster.expect_exit(0, 0, *arguments)["last_height"] >= height
        cluster.set_retention("--forever")
        cluster.wait_for_sealing(height, 0)
        cluster.stop_replicas(cluster.members, signal.SIGTERM)
        path = cluster.list_segment_files(0, "data", height)["blocks"]
        # The index ends where the table begins, which has 60 bytes for each height.
        content, row_count = path.read_bytes(), int(path.name[13:25]) - int(path.name[:12]) + 1
        table_bytes = 60 * row_count + 4 * -(-row_count // 512)
        flip_byte(path, int.from_bytes(content[-32:-24], "little") - table_bytes - 1)
        assert path.name in cluster.expect_exit(6, 0, *arguments)["message"]


def test_following_audit_outlasts_an_outage_of_the_archive(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_replicas(cluster.members)
        cluster.start_archives([0])
        cluster.wait_for_archive(cluster.pay_transfers(2, 3, 1, 1_000), 0)
        cluster.stop_archives([0])
        command = [os.environ["WULAN_BINARY"], "--json", "audit", "--follow"]
        command += ["--home", str(cluster.get_home(0))]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as audit:
            try:
                results = map(json.loads, audit.stdout)
                assert any(result["status"] == "passed" for result in results)
                with cluster.interrupt_archive(0):
                    assert any("identity.json" in result["message"] for result in results)
                assert any(result["status"] == "passed" for result in results)
            finally:
                audit.kill()


def test_archived_segment_may_be_deleted_only_after_an_audit_that_saw_it_pruned(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        early, late = (("audit", "--state", tmp_path / name) for name in ("early", "late"))
        cluster.start_replicas(cluster.members)
        height = cluster.pay_transfers(2, 3, 1, 1_000)
        cluster.wait_for_sealing(height, 0)
        cluster.expect_exit(0, 0, "archive", "init")
        for arguments in (early, late):
            assert cluster.expect_exit(0, 0, *arguments)["last_height"] >= height
        cluster.start_archives(cluster.members)
        cluster.start_pruning()
        cluster.wait_for_pruning(height)
        cluster.set_retention("--forever")
        cluster.wait_for_archive(cluster.get_status(0)["certified_height"], 0)
        cluster.expect_exit(0, 0, *late)
        cluster.stop_archives([0], signal.SIGTERM)
        for path in cluster.list_segment_files(0, "archive", 1).values():
            path.unlink()
        cluster.expect_exit(0, 0, *late)
        assert "block 1 is pruned" in cluster.expect_exit(5, 0, *early)["message"]
