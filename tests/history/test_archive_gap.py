"""The archive of a member that is down while all others prune."""

import pytest

from .cluster import Cluster
from .test_retention import RETENTION_BYTES, wait_for_pruning


@pytest.mark.xfail(
    reason="peers do not keep blocks for a member that is down", raises=AssertionError
)
def test_archive_has_the_blocks_of_an_outage(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.write_config(0, retention_bytes=RETENTION_BYTES, archive_directory="archive")
        for member in (1, 2, 3):
            cluster.write_config(member, retention_bytes=RETENTION_BYTES)
        cluster.start_replicas(cluster.members)
        cluster.stop_replicas([0])
        cluster.pay_transfers(2, 3, 20, 50_000)
        wait_for_pruning(cluster, [1, 2, 3])
        cluster.start_replicas([0])
        cluster.wait_for_full_margin()
        audit = cluster.run_command(0, "audit")
    assert audit.returncode == 0, audit.stdout
