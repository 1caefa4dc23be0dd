"""An archive whose only source of a share lacks its files for a while (B289)."""

import shutil
import signal

from .cluster import Cluster


def test_margin_is_low_until_a_source_has_the_shards_again(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        cluster.start_replicas(cluster.members)
        cluster.start_archives([0, 1, 2])
        cluster.start_pruning()
        height = cluster.pay_transfers(3, 3, 50, 10_000)
        cluster.wait_for_pruning(height)
        cluster.set_retention("--forever")
        cluster.wait_for_full_margin()
        cluster.stop_archives([0, 1], signal.SIGTERM)
        cluster.stop_replicas([0])
        archive, backup = cluster.get_home(1) / "archive", tmp_path / "backup"
        shutil.copytree(archive, backup)
        for path in archive.glob("segments/*/*.share"):
            path.unlink()
        cluster.erase_data(0)
        shutil.rmtree(cluster.get_home(0) / "archive")
        cluster.expect_exit(0, 0, "archive", "init")
        cluster.start_members([0])
        cluster.start_archives([1])

        def has_blocks_without_shares():
            runs = cluster.get_archive_status(0)["heights_without_share"]
            return any(run["start"] <= height <= run["end"] for run in runs)

        cluster.wait_until("archive 0 has the blocks without shares", has_blocks_without_shares)
        cluster.wait_until(
            "no member reports the full margin",
            lambda: all(
                cluster.get_status(own).get("fault_margin", 1) < 1 for own in cluster.members
            ),
        )
        cluster.stop_archives([1], signal.SIGTERM)
        shutil.copytree(backup, archive, dirs_exist_ok=True)
        cluster.start_archives([1])
        cluster.wait_for_full_margin()
        cluster.expect_exit(0, 0, "audit")
        assert cluster.assert_payments(3) >= 50
