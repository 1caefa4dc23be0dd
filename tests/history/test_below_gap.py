"""Blocks before a gap in all archives, whose signers have replaced their keys."""

import json
import shutil
import signal

from .cluster import Cluster


def replace_replica_keys(cluster, member):
    paths = []

    def submit_replacement():
        """The ledger refuses it until the previous member's new keys are active."""
        paths.append(cluster.directory / f"replica-{member}-{len(paths)}.key")
        try:
            cluster.submit_proposal(
                "replace-keys", "--bank", member, "--new-replica-key", paths[-1]
            )
        except AssertionError as error:
            if "too_many_key_changes" not in str(error):
                raise
            return False
        return True

    cluster.pay_until("the keys are replaced", submit_replacement)
    cluster.stop_members([member], signal.SIGTERM)
    paths[-1].replace(cluster.get_home(member) / "replica.key")
    cluster.start_members([member])


def read_first_references(cluster):
    """Return the references of bank 1's rows before the gap, and the command's output."""
    output = cluster.run_command(1, "feed", 1, "--all", "--events").stdout
    pages = map(json.loads, output.splitlines())
    return [row["reference"] for page in pages for row in page.get("rows", [])], output


def test_events_below_a_gap_stay_readable_after_key_changes(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_members(cluster.members)
        height = cluster.pay_transfers(0, 1, 1, 100)
        for member in cluster.members:
            cluster.wait_for_archive(height, member)
        cluster.stop_archives(cluster.members)
        cluster.start_pruning("--waive-archives")
        for _ in range(3):
            cluster.wait_for_snapshot(0)
        cluster.wait_for_pruning(cluster.pay_transfers(2, 3, 1, 100))
        cluster.set_retention("--forever")
        cluster.start_archives(cluster.members)
        # This empties the caches of recent blocks.
        cluster.stop_replicas(cluster.members, signal.SIGTERM)
        cluster.start_replicas(cluster.members)
        expected = list(cluster.payments[1])
        cluster.wait_until("a read", lambda: read_first_references(cluster)[0] == expected)
        for member in (0, 2, 3):
            replace_replica_keys(cluster, member)
        # This empties the last cache of recent blocks.
        cluster.stop_replicas([1], signal.SIGTERM)
        cluster.start_replicas([1])
        references, output = read_first_references(cluster)
        assert references == expected, output

        cluster.stop_archives([1], signal.SIGTERM)
        shutil.rmtree(cluster.get_home(1) / "archive")
        cluster.expect_exit(0, 1, "archive", "init")
        cluster.start_archives([1])
        search = ("find-payment", "--bank", 0, "--reference", expected[0])
        cluster.wait_until("the restore", lambda: cluster.run_command(1, *search).returncode == 0)
