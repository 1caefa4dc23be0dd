"""A member whose disk fills up while it runs."""

import os
import subprocess
import time
from pathlib import Path

import pytest

from .cluster import Cluster

# The mounts are in a private namespace, so they need no privileges and end with the replica.
START_SCRIPT = 'mount -t tmpfs -o size=60m,mode=700 tmpfs data && exec "$0" start --home .'
ARCHIVE_SCRIPT = """{
until [ -e has-archive ]; do sleep 0.2; done
mkdir -p archive && "$0" archive init --home . && exec "$0" archive --home .
}"""


@pytest.mark.parametrize("remedy", ["pruning", "deletion"])
def test_member_without_a_free_byte_recovers_in_the_same_process(tmp_path, remedy):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.use_default_reserve()
        home, binary = cluster.get_home(1), os.path.abspath(os.environ["WULAN_BINARY"])
        command = ["unshare", "--map-root-user", "--mount", "sh", "-c", START_SCRIPT, binary]
        with (home / "start.log").open("a") as log:
            process = cluster.processes[1] = subprocess.Popen(command, cwd=home, stderr=log)
        cluster.start_replicas([0, 2, 3])
        cluster.pay_transfers(1, 2, 300, 50_000)
        for _ in range(3):
            cluster.wait_for_snapshot(1)
        filler = Path(f"/proc/{process.pid}/cwd/data/filler")

        def exhaust_disk():
            with pytest.raises(OSError, match="No space"), filler.open("ab") as file:
                file.write(bytes(60 << 20))
            cluster.pay_transfers(2, 1, 5, 50_000)
            status = cluster.get_status(1)
            is_waiting = status.get("problem") == "starting" and status["is_disk_full"]
            return is_waiting and "restarting to wait" in (home / "start.log").read_text()

        cluster.wait_until("member 1 waits for space", exhaust_disk)
        assert "disk space is low" in cluster.get_status(1)["summary"]
        if remedy == "pruning":
            cluster.start_pruning("--waive-archives")
        else:
            filler.unlink()
        cluster.pay_until("member 1 is ready", lambda: cluster.get_status(1).get("is_ready"))
        cluster.wait_for_full_margin()
        assert process.poll() is None
        if remedy == "deletion":
            assert cluster.assert_payments(1) > 300


@pytest.mark.parametrize("remedy", ["proposal", "archives"])
def test_cluster_whose_disks_are_all_full_resumes_by_pruning(tmp_path, remedy):
    with Cluster(tmp_path, 4, "learned") as cluster:
        cluster.use_default_reserve()
        binary = os.path.abspath(os.environ["WULAN_BINARY"])
        # The archive must see the replica's mount. It starts once the file `has-archive` exists.
        script = START_SCRIPT.replace("&& exec", f"|| exit; {ARCHIVE_SCRIPT} & exec")
        command = ["unshare", "--map-root-user", "--mount", "--pid", "--kill-child", "sh", "-c"]
        for member in cluster.members:
            home = cluster.get_home(member)
            with (home / "start.log").open("a") as log:
                process = subprocess.Popen(
                    [*command, script, binary], cwd=home, stdout=subprocess.PIPE, stderr=log
                )
                cluster.processes[member] = process
        cluster.wait_for_full_margin()
        if remedy == "archives":
            cluster.start_pruning()
        cluster.pay_transfers(1, 2, 200, 50_000)
        for _ in range(3):
            cluster.wait_for_snapshot(1)

        def fill_disks():
            members = [
                own for own in cluster.members if not cluster.get_status(own)["is_disk_full"]
            ]
            for member in members:
                with open(f"/proc/{cluster.processes[member].pid}/cwd/data/filler", "ab") as file:
                    file.write(bytes(max(cluster.get_status(member)["free_bytes"] // 16, 1 << 16)))
            time.sleep(0.2)
            return not members

        # A full replica deletes old logs and may regain space, and an idle one reports no stall.
        def have_blocks_stopped():
            height = cluster.get_status(0)["certified_height"]
            transfer = ("transfer", "--from", "0-1", "--to", "1-1", "--amount", 1, "--timeout", 1)
            return (
                fill_disks()
                and cluster.run_command(0, *transfer).returncode in (4, 5)
                and all(
                    fill_disks() and cluster.get_status(0)["certified_height"] == height
                    for _ in range(25)
                )
            )

        cluster.wait_until(
            "full disks have ordered no block for 5 s after a request, and report that",
            lambda: have_blocks_stopped() and cluster.get_status(0)["stall_us"] > 5e6,
        )
        if remedy == "proposal":
            cluster.start_pruning("--waive-archives")
        else:
            for member in cluster.members:
                (cluster.get_home(member) / "has-archive").touch()
        cluster.wait_for_full_margin()
        cluster.pay_transfers(1, 2, 1, 10)
        # An archive outlives `unshare` briefly, and must not write while its directory is deleted.
        for process in cluster.processes.values():
            process.kill()
            process.communicate()
