"""Files that are deleted at a running member, and that no scrub reads."""

from .cluster import Cluster
from .test_audit import prune_segments
from .test_retention import RETENTION_BYTES


def test_margin_is_lower_until_deleted_archive_files_are_written_again(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        archive = {"retention_bytes": RETENTION_BYTES, "archive_directory": "archive"}
        # At this rate the repair takes seconds.
        cluster.write_config(0, fill_bytes_per_s=300_000, scrub_bytes_per_s=0, **archive)
        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(2, 0, 20, 50_000)
        prune_segments(cluster)

        def is_pruning_finished():
            cluster.pay_transfers(2, 3, 1, 100)
            return cluster.get_status(0)["stored_bytes"] < RETENTION_BYTES - 10_000

        def get_unarchived_count():
            return cluster.get_status(0)["unarchived_height_count"]

        # Pruning reads the archive too.
        cluster.wait_until("nothing is left to prune", is_pruning_finished)
        cluster.wait_for_full_margin()
        for directory in cluster.get_home(0).glob("archive/0*"):
            directory.rename(tmp_path / directory.name)
        cluster.wait_until("the loss is found", get_unarchived_count)
        cluster.wait_until("the margin is 0", lambda: not cluster.has_full_margin(0))
        cluster.wait_for_full_margin()
        assert get_unarchived_count() == 0
        assert cluster.assert_payments(0) == 20
