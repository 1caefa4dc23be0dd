"""What the statuses say about an archive, a damaged file and a marker must be true."""

import json
import shutil
import signal

import pytest

from .cluster import Cluster, flip_byte


def test_archive_with_a_gap_is_not_complete(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_replicas(cluster.members)
        height = cluster.pay_transfers(2, 3, 1, 1_000)
        for _ in range(5):
            cluster.wait_for_snapshot(0)
        cluster.stop_replicas(cluster.members, signal.SIGTERM)
        for path in cluster.list_segment_files(0, "data", height).values():
            path.unlink()
        cluster.start_archives([0])
        cluster.wait_until(
            "a later segment is archived",
            lambda: any(
                run["start"] > height for run in cluster.get_archive_status(0)["archived_heights"]
            ),
        )
        cluster.expect_exit(5, 0, "archive", "status")


def test_outage_of_an_attesting_archive_lowers_the_margin_before_any_pruning(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_replicas(cluster.members)
        cluster.start_archives([3])
        cluster.pay_until(
            "it attests", lambda: cluster.get_status(0)["members"][3]["archived_height"]
        )
        cluster.stop_archives([3])
        cluster.wait_until(
            "it counts as a fault",
            lambda: cluster.get_status(0)["member_health"][3] == "missing_history",
        )
        cluster.start_archives([3])
        cluster.wait_for_full_margin()


@pytest.mark.parametrize("replication", ["full", "coded"])
def test_only_archive_of_waived_blocks_has_no_margin(tmp_path, replication):
    with Cluster(tmp_path, 4, f"fixed:pbft:{replication}") as cluster:
        cluster.start_replicas(cluster.members)
        cluster.start_archives([0])
        height = cluster.pay_transfers(1, 0, 1, 1_000)
        cluster.wait_for_archive(height, 0)
        cluster.start_pruning("--waive-archives")
        cluster.wait_for_pruning(height)

        def has_margins(expected):
            statuses = map(cluster.get_status, cluster.members)
            return [status["fault_margin"] for status in statuses] == expected

        cluster.wait_until("only its margin is 0", lambda: has_margins([0, 1, 1, 1]))
        cluster.start_archives([1])
        if replication == "coded":
            # Each has one shard, and a remittance needs two.
            cluster.pay_until("both margins are 0", lambda: has_margins([0, 0, 1, 1]))
            return
        cluster.pay_until("the margin is f", lambda: has_margins([1, 1, 1, 1]))


@pytest.mark.parametrize(
    "rules_version",
    [6, pytest.param(5, marks=pytest.mark.xfail(reason="B805: no claims are sent", strict=False))],
)
def test_archive_that_is_still_fetching_waived_blocks_adds_no_margin(tmp_path, rules_version):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        for path in tmp_path.glob("**/genesis.json"):
            genesis = json.loads(path.read_text())
            genesis["parameters"]["rules_version"] = rules_version
            path.write_text(json.dumps(genesis))
        cluster.write_config(0, archive={"served_bytes_per_s": 100_000})
        cluster.start_replicas(cluster.members)
        cluster.start_archives([0])
        height = cluster.pay_transfers(1, 0, 60, 50_000)
        cluster.wait_for_archive(height, 0)
        cluster.start_pruning("--waive-archives")
        cluster.wait_for_pruning(height)
        cluster.wait_until("no margin", lambda: cluster.get_status(0)["fault_margin"] == 0)
        cluster.start_archives([1])
        cluster.pay_until("the margin is f", lambda: cluster.has_full_margin(0))
        assert cluster.has_complete_archive(1, height)


def test_second_shard_of_waived_blocks_adds_no_margin_after_a_pin(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_replicas(cluster.members)
        cluster.start_archives([0, 1])
        for mode in ("coded", "full"):
            cluster.submit_proposal("replication", "--pin", mode)
            for _ in range(3):
                cluster.wait_for_snapshot(0)
            height = cluster.pay_transfers(1, 0, 1, 1_000)
        for member in (0, 1):
            cluster.wait_for_archive(height, member)
        cluster.start_pruning("--waive-archives")
        cluster.wait_for_pruning(height)
        cluster.pay_until("all are healthy", lambda: cluster.has_full_margin(2))
        for _ in range(3):
            cluster.wait_for_snapshot(0)
            assert cluster.get_status(0)["fault_margin"] <= 0


def test_search_is_unaffected_by_a_partly_uploaded_later_segment(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_replicas(cluster.members)
        cluster.start_archives([0])
        cluster.wait_for_archive(cluster.pay_transfers(0, 1, 1, 100), 0)
        cluster.stop_members(cluster.members, signal.SIGTERM)
        height = cluster.expect_exit(0, 0, "audit")["last_height"]
        name = f"{height + 1:012}-{height + 9:012}.remittances"
        (cluster.get_home(0) / "archive" / "segments" / "00000000" / name).write_bytes(b"")
        for reference, exit_code in [(min(cluster.payments[0]), 0), ("unpaid", 5)]:
            cluster.expect_exit(exit_code, 0, "find-payment", "--bank", 0, "--reference", reference)

        cluster.start_members([*cluster.members])
        cluster.wait_for_archive(height + 9, 0)
        assert "is damaged" not in (cluster.get_home(0) / "archive.log").read_text()


def test_default_scrub_soon_finds_damage_in_a_small_history_and_its_states(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_replicas(cluster.members)
        height = cluster.pay_transfers(2, 3, 1, 1_000)
        for _ in range(4):
            cluster.wait_for_snapshot(0)
        share = cluster.list_segment_files(0, "data", height)["share"]
        state = min(cluster.get_home(0).glob("data/states/*"))
        damaged_inode = share.stat().st_ino
        flip_byte(share)
        flip_byte(state, state.stat().st_size // 2)
        cluster.wait_until("the share is replaced", lambda: share.stat().st_ino != damaged_inode)
        cluster.wait_until("the state is deleted", lambda: not state.exists())
        cluster.wait_for_full_margin()
        cluster.expect_exit(0, 0, "audit")


@pytest.mark.parametrize("lacks_block", [False, True])
def test_cluster_continues_from_old_copies_once_the_markers_are_deleted(tmp_path, lacks_block):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        homes = [cluster.get_home(member) for member in cluster.members]

        def restore_copy(home):
            shutil.rmtree(home / "data")
            shutil.copytree(home / "copy", home / "data")

        def read_heights():
            return [cluster.expect_exit(0, own, "audit")["last_height"] for own in cluster.members]

        def is_rejoining(member):
            status = cluster.get_status(member)
            has_fetched = status.get("certified_height", 0) >= payment_height
            return status.get("standing") == "rejoining" and has_fetched

        for member, home in enumerate(homes):
            cluster.write_config(member, storage={"marker_file": str(home / "marker")})
        cluster.start_replicas(cluster.members)
        if lacks_block:
            cluster.stop_replicas([3], signal.SIGTERM)
        payment_height = cluster.pay_transfers(0, 1, 1, 100)
        cluster.stop_replicas(cluster.processes, signal.SIGTERM)
        copied_heights = read_heights()
        for home in homes:
            shutil.copytree(home / "data", home / "copy")
        cluster.start_replicas(cluster.members)
        for _ in range(2):
            cluster.wait_for_snapshot(0)
        cluster.stop_replicas(cluster.members, signal.SIGTERM)
        for home in homes:
            restore_copy(home)
        for _ in range(2):
            cluster.spawn_replicas(cluster.members)
            cluster.wait_until("all are rejoining", lambda: all(map(is_rejoining, cluster.members)))
            cluster.stop_replicas(cluster.members, signal.SIGTERM)
        for home, copied_height, height in zip(homes, copied_heights, read_heights(), strict=True):
            (home / "marker").unlink()
            # The manual has a copy restored again only if its replica has fetched a block.
            if height > copied_height:
                restore_copy(home)
        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(0, 1, 1, 100)
