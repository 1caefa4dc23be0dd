"""The archive of a member that is down while all others exceed their retentions."""

import pytest

from .cluster import Cluster
from .test_retention import RETENTION_BYTES, wait_for_pruning, wait_for_snapshot


def start_members(cluster, members):
    cluster.write_config(0, retention_bytes=RETENTION_BYTES, archive_directory="archive")
    for member in (1, 2, 3):
        cluster.write_config(member, retention_bytes=RETENTION_BYTES)
    cluster.start_replicas(members)


def exceed_retentions(cluster):
    """Write eight times the retention, over as many snapshots."""
    for _ in range(8):
        cluster.pay_transfers(2, 3, 10, 50_000)
        wait_for_snapshot(cluster, 1)


@pytest.mark.parametrize("is_heard", [True, False])
@pytest.mark.parametrize("policy", ["fixed:pbft:full", "fixed:pbft:coded"])
def test_archive_has_the_blocks_of_an_outage(tmp_path, policy, is_heard):
    with Cluster(tmp_path, 4, policy) as cluster:
        start_members(cluster, cluster.members if is_heard else [1, 2, 3])
        if is_heard:
            cluster.pay_transfers(2, 3, 1, 100)
            wait_for_pruning(cluster, [1, 2, 3])
            cluster.stop_replicas([0])
        cluster.pay_transfers(2, 0, 20, 50_000)
        # The restarted peers have not heard member 0.
        cluster.stop_replicas([1, 2, 3])
        cluster.start_replicas([1, 2, 3])
        exceed_retentions(cluster)
        cluster.start_replicas([0])
        cluster.wait_for_full_margin()
        wait_for_pruning(cluster, [1, 2, 3])
        assert cluster.assert_payments(0) == 20
        audit = cluster.run_command(0, "audit")
    assert audit.returncode == 0, audit.stdout
