"""The full copies of coded payloads that two of four members have pruned."""

import time

from .cluster import Cluster
from .test_retention import RETENTION_BYTES

ARCHIVE = {"retention_bytes": RETENTION_BYTES, "archive_directory": "archive"}


def restart_member(cluster, member, **settings):
    cluster.stop_replicas([member])
    cluster.write_config(member, **settings)
    cluster.start_replicas([member])


def archive_first_payments(cluster, members):
    """Bank 2 pays bank 3, so only their copies make members 0 and 1 store the remittances whole."""
    cluster.pay_transfers(2, 3, 10, 50_000)

    def has_pruned_data():
        cluster.pay_transfers(2, 3, 1, 10_000)
        homes = map(cluster.get_home, members)
        return not any(list(home.glob("data/history/*/000000000000.*")) for home in homes)

    cluster.wait_until("the first bucket is only in the archives", has_pruned_data)


def drop_archive(cluster, member):
    """The member then has pruned what only its archive holds, without any announcement."""
    restart_member(cluster, member, retention_bytes=RETENTION_BYTES)


def test_margin_waits_for_the_copies_of_what_was_pruned_early(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        for member in cluster.members:
            cluster.write_config(member, fill_bytes_per_s=1_000 if member < 2 else 0, **ARCHIVE)
        cluster.start_replicas(cluster.members)
        archive_first_payments(cluster, [2, 3])
        for member in (2, 3):
            drop_archive(cluster, member)
        cluster.wait_until(
            "member 0 copies", lambda: cluster.get_status(0)["payload_backlog_blocks"] > 20
        )
        for _ in range(50):
            assert not cluster.has_full_margin(0)
            time.sleep(0.1)
        for member in (0, 1):
            restart_member(cluster, member, **ARCHIVE)
        cluster.wait_for_full_margin()
