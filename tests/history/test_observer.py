"""An observer that keeps its disk when the consortium continues from old copies."""

import json
import signal
import time

import pytest

from .cluster import Cluster
from .test_copied_directories import copy_directories, restore_directories

OBSERVER = 40


def register_observer(cluster):
    home, port = cluster.get_home(OBSERVER), cluster.port_reservation.getsockname()[1] + 28
    options = ["--genesis", cluster.get_home(0) / "genesis.json", "--node", OBSERVER]
    for offset, name in enumerate(("peer", "client", "operator")):
        options += [f"--{name}-address", f"127.0.0.1:{port + offset}"]
    cluster.expect_exit(0, OBSERVER, "register", "node", *options)
    cluster.operator_addresses = dict(enumerate(cluster.operator_addresses))
    cluster.operator_addresses[OBSERVER] = f"127.0.0.1:{port + 2}"
    cluster.submit_proposal("add-node", home / "node.json")


@pytest.mark.parametrize("case", ["running", "stopped", "one member first"])
def test_observer_of_an_abandoned_chain_stops_and_supplies_no_block(tmp_path, case):
    is_running = case == "running"
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        home = cluster.get_home(OBSERVER)

        def wait_for_observer(height):
            cluster.pay_until(
                f"the observer has block {height}",
                lambda: cluster.get_status(OBSERVER).get("certified_height", 0) >= height,
            )

        cluster.start_replicas(cluster.members)
        register_observer(cluster)
        cluster.start_replicas([OBSERVER])
        wait_for_observer(cluster.pay_transfers(3, 2, 1, 100))
        # A restart on the same disks abandons nothing.
        cluster.stop_replicas(cluster.members, signal.SIGTERM)
        copy_directories(cluster, cluster.members)
        cluster.start_replicas(cluster.members)
        wait_for_observer(cluster.pay_transfers(0, 1, 1, 100) + 40)
        [abandoned] = cluster.payments[0]
        cluster.stop_replicas(cluster.members, signal.SIGTERM)
        end_height = cluster.get_status(OBSERVER)["certified_height"]
        observer = cluster.processes.pop(OBSERVER)
        try:
            if not is_running:
                observer.terminate()
                observer.wait()
            restore_directories(cluster, cluster.members)
            cluster.start_replicas(cluster.members)
            cluster.pay_transfers(0, 1, 1, 100)
            if not is_running:
                cluster.pay_until(
                    "the new chain is longer",
                    lambda: cluster.get_status(0)["certified_height"] > end_height,
                )
                late_members = [1, 2, 3] if case == "one member first" else []
                if late_members:
                    cluster.pay_until(
                        "a snapshot is far above the observer",
                        lambda: cluster.get_status(0)["snapshot_height"] > end_height + 300,
                    )
                cluster.stop_replicas(late_members, signal.SIGTERM)
                observer = cluster.spawn_process(OBSERVER, "start")
                if late_members:
                    # A faulty observer installs the snapshot of member 0 in this time.
                    time.sleep(8)
                    cluster.start_replicas(late_members)
            options = ("--all", "--observer", home / "node.json")
            pages = cluster.run_command(1, "feed", 1, *options).stdout.splitlines()
            references = {
                row["reference"] for page in map(json.loads, pages) for row in page["rows"]
            }
            assert references == cluster.payments[1].keys() - {abandoned}
            cluster.wait_until("the observer exits", lambda: observer.poll() is not None)
        finally:
            observer.kill()
        for command in [("find-payment", "--bank", 0, "--reference", abandoned), ("start",)]:
            result = cluster.run_command(OBSERVER, *command)
            assert result.returncode == 1
            assert "the members have abandoned" in result.stdout + result.stderr
