"""The loss of all disks, after the members have taken their copies at different times."""

import shutil
import signal

import pytest

from .cluster import Cluster


@pytest.mark.parametrize("policy", ["fixed:pbft:full", "fixed:hotstuff2:coded"])
def test_cluster_continues_from_copies_of_different_times(tmp_path, policy):
    with Cluster(tmp_path, 4, policy) as cluster:
        copies = [cluster.get_home(member) / "copy" for member in cluster.members]
        cluster.start_replicas(cluster.members)
        paid_height = cluster.pay_transfers(0, 1, 3, 1_000)
        for member in cluster.members:
            cluster.wait_for_snapshot(member)
            cluster.pay_transfers(2, 3, 1, 100)
            cluster.stop_replicas([member], signal.SIGKILL)
            shutil.copytree(cluster.get_home(member) / "data", copies[member])
            cluster.start_replicas([member])
        cluster.stop_replicas(cluster.members)
        refusal = cluster.run_command(0, "rebuild-data", copies[3])
        assert refusal.returncode == 1
        assert "is not empty" in refusal.stdout + refusal.stderr

        results = []
        for member in cluster.members:
            cluster.erase_data(member)
            # Member 2 has no copy of its own.
            own_copies = [] if member == 2 else [copies[member]]
            results.append(cluster.expect_exit(0, member, "rebuild-data", copies[3], *own_copies))
        assert all(result == results[0] for result in results)
        assert results[0]["height"] > paid_height
        assert results[0]["missing_block_count"] == 0
        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(0, 1, 3, 1_000)
        cluster.wait_for_snapshot(0)
        assert cluster.assert_payments(1) == 6
        if policy.endswith("coded"):
            # Too few copies have shards of the later payments.
            cluster.submit_proposal("exclude-history", f"{paid_height + 1}-{results[0]['height']}")
        cluster.wait_for_full_margin()
        cluster.expect_exit(0, 0, "audit")
