"""Members that start on disks without one free byte."""

import json
import os
import signal
import subprocess
from pathlib import Path

import pytest

from .cluster import Cluster

# The mounts are in a private namespace, so they need no privileges and end with the replica.
# A start would gain space by deleting the recycled log files.
START_SCRIPT = """
rm -rf data/recycled/*
mkdir disk && mount -t tmpfs -o size=100m tmpfs disk && cp -a data/. disk || exit
mount --bind disk data || exit
head -c 100M /dev/zero > data/filler
exec "$0" start --home .
"""


def start_on_full_disk(cluster, member):
    cluster.write_config(member)
    home, binary = cluster.get_home(member), os.path.abspath(os.environ["WULAN_BINARY"])
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", START_SCRIPT, binary]
    with (home / "start.log").open("a") as log:
        cluster.processes[member] = subprocess.Popen(command, cwd=home, stderr=log)
    cluster.wait_until(f"member {member} answers", lambda: cluster.get_status(member))


def test_start_on_a_full_disk_prunes_only_what_a_quorum_has_archived(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        cluster.start_replicas(cluster.members)
        cluster.start_archives([0, 1])
        cluster.start_pruning()
        height = max(cluster.pay_transfers(2, 3, 20, 50_000) for _ in range(22))
        cluster.wait_for_expiry(height, 2)
        cluster.stop_replicas([2])
        start_on_full_disk(cluster, 2)
        cluster.wait_for_expiry(height, 0)
        status = cluster.get_status(2)
        assert (status["is_disk_full"], status["is_ready"]) == (True, False)
        segments = Path(f"/proc/{cluster.processes[2].pid}/cwd/data/segments")
        assert list(segments.glob("*/000000000001-*.share"))

        cluster.start_archives([3])
        cluster.pay_until("member 2 is ready", lambda: cluster.get_status(2).get("is_ready"))
        cluster.wait_for_full_margin()
        assert not list(segments.glob("*/000000000001-*.share"))
        cluster.replace_disks([0])
        cluster.wait_for_full_margin()
        cluster.assert_payments(3)


@pytest.mark.parametrize("file_name", ["key-changes.json", "exported-blocks"])
def test_start_on_a_full_disk_defers_a_write_until_it_has_pruned(tmp_path, file_name):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_replicas(cluster.members)
        height = cluster.pay_transfers(2, 3, 400, 50_000)
        for _ in range(3):
            cluster.wait_for_snapshot(0)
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
        cluster.start_pruning("--waive-archives")
        cluster.wait_for_pruning(height)
        start_on_full_disk(cluster, 0)
        cluster.wait_until("member 0 is ready", lambda: cluster.get_status(0).get("is_ready"))
        # The disk is mounted only in the replica's namespace.
        path = f"/proc/{cluster.processes[0].pid}/cwd/data/{file_name}"
        cluster.wait_until(
            f"{file_name} is written", lambda: os.path.exists(path) and os.path.getsize(path)
        )


@pytest.mark.parametrize(
    "rules_version", [6, pytest.param(7, marks=pytest.mark.xfail(reason="B6300", strict=True))]
)
def test_start_on_a_full_disk_prunes_expired_segments_above_its_snapshot(tmp_path, rules_version):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        # No snapshot is due, as none was committed while release 0.5.0 filled a disk.
        for path in tmp_path.glob("**/genesis.json"):
            genesis = json.loads(path.read_text())
            genesis["parameters"]["snapshot_interval_us"] = 3_600_000_000
            genesis["parameters"]["rules_version"] = rules_version
            path.write_text(json.dumps(genesis))
        for member in cluster.members:
            cluster.erase_data(member)
        cluster.start_replicas(cluster.members)
        cluster.start_pruning("--waive-archives")
        height = cluster.pay_transfers(2, 3, 300, 50_000)
        cluster.pay_until("it has expired", lambda: cluster.get_watermark(0) > height)
        cluster.wait_for_sealing(height, 0)
        assert not cluster.get_status(0)["snapshot_height"]
        cluster.stop_replicas([0], signal.SIGTERM)
        start_on_full_disk(cluster, 0)
        cluster.wait_until("member 0 is ready", lambda: cluster.get_status(0).get("is_ready"))
        cluster.pay_transfers(0, 1, 1, 10)
