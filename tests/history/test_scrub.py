"""Losses that only a scrub can find."""

from .cluster import Cluster


def test_scrub_repairs_a_deleted_payloads_file(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        cluster.write_config(1, scrub_interval_s=1)
        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(0, 1, 1, 1_000)
        [(_, remittance)] = cluster.payments[1].values()

        def list_copies():
            paths = cluster.get_home(1).glob("data/history/*/*.payloads")
            return [path for path in paths if remittance.encode() in path.read_bytes()]

        cluster.wait_until("the payee has its copy", list_copies)
        # The check that follows a start may repair the first loss.
        for _ in range(3):
            list_copies()[0].unlink()
            cluster.wait_until("the copy is repaired", list_copies)
