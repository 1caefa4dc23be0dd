"""Members that start with a new retention on disks without one free byte."""

import json
import os
import signal
import subprocess

import pytest

from .cluster import Cluster
from .test_retention import RETENTION_BYTES

# The mounts are in a private namespace, so they need no privileges and end with the replica.
START_SCRIPT = """
mkdir disk && mount -t tmpfs -o size=100m tmpfs disk && cp -a data/. disk || exit
mount --bind disk data || exit
head -c 100M /dev/zero > data/filler
exec "$0" start --home .
"""


def start_on_full_disk(cluster, member):
    cluster.write_config(member, retention_bytes=RETENTION_BYTES)
    home, binary = cluster.get_home(member), os.path.abspath(os.environ["WULAN_BINARY"])
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", START_SCRIPT, binary]
    with (home / "replica.log").open("a") as log:
        cluster.processes[member] = subprocess.Popen(command, cwd=home, stderr=log)
    cluster.wait_until(f"member {member} answers", lambda: cluster.get_status(member))


def test_start_on_a_full_disk_prunes_only_what_the_others_can_spare(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        for member in (0, 1):
            cluster.write_config(member, fill_bytes_per_s=1_000)
        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(2, 3, 40, 50_000)
        height = max(height for height, _ in cluster.payments[3].values())
        for _ in range(20):
            cluster.pay_transfers(2, 3, 20, 50_000)
        last_height = cluster.get_status(3)["certified_height"]
        cluster.pay_until(
            "a snapshot follows the payments",
            lambda: all(cluster.get_status(id)["snapshot_height"] > last_height for id in (2, 3)),
        )
        cluster.stop_replicas([2, 3])
        start_on_full_disk(cluster, 2)
        cluster.wait_until("member 2 is ready", lambda: cluster.get_status(2).get("is_ready"))
        assert cluster.get_oldest_height(2) > height

        start_on_full_disk(cluster, 3)
        for _ in range(50):
            assert cluster.get_oldest_height(3) <= height
            # Catching up on these would exhaust the space that the start has freed.
            cluster.pay_transfers(2, 3, 4, 50_000)
        for member in (0, 1):
            cluster.write_config(member)
        cluster.stop_replicas([0, 1])
        cluster.start_replicas([0, 1])
        cluster.wait_for_full_margin()
        assert cluster.get_oldest_height(3) > height
        cluster.replace_disks([0])
        cluster.wait_for_full_margin()
        cluster.assert_payments(3)


@pytest.mark.parametrize("file_name", ["key-changes.json", "exported-blocks"])
def test_start_on_a_full_disk_defers_a_write_until_it_has_pruned(tmp_path, file_name):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(2, 3, 400, 50_000)
        height = max(height for height, _ in cluster.payments[3].values())
        cluster.pay_until(
            "a snapshot follows the payments",
            lambda: cluster.get_status(0)["snapshot_height"] > height,
        )
        cluster.pay_transfers(0, 1, 1, 10)
        cluster.stop_replicas([0], signal.SIGTERM)
        home = cluster.get_home(0)
        if file_name == "key-changes.json":
            member = json.loads((home / "genesis.json").read_text())["members"][3]
            address = member["client_address"].replace("127.0.0.1", "localhost")
            arguments = ["--peer-address", member["peer_address"], "--client-address", address]
            arguments += ["--key", cluster.get_home(3) / "admin.key"]
            cluster.run_command(3, "admin", "set-addresses", *arguments).check_returncode()
        else:
            cluster.listen_settings[0].append(f'history_file = "data/{file_name}"')
        (home / "data/start-space").unlink()
        start_on_full_disk(cluster, 0)
        cluster.wait_until("member 0 is ready", lambda: cluster.get_status(0).get("is_ready"))
        # The disk is mounted only in the replica's namespace.
        path = f"/proc/{cluster.processes[0].pid}/cwd/data/{file_name}"
        cluster.wait_until(
            f"{file_name} is written", lambda: os.path.exists(path) and os.path.getsize(path)
        )
