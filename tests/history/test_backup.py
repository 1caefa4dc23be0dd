"""Runs the commands of docs/backup.md as they are printed."""

import os
import re
import signal
import subprocess
from pathlib import Path

from .cluster import Cluster

MANUAL = Path(__file__).parents[2] / "docs" / "backup.md"


def run_documented_rsync(operands, archive, copy):
    [command] = re.findall(rf"^rsync .* {re.escape(operands)}$", MANUAL.read_text(), re.MULTILINE)
    variables = {"ARCHIVE": str(archive), "COPY": str(copy)}
    subprocess.run(command, shell=True, check=True, env=os.environ | variables)


def test_restore_replaces_a_file_whose_damage_kept_its_size_and_time(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        archive, copy = cluster.get_home(0) / "archive", tmp_path / "copy"
        cluster.start_members(cluster.members)
        cluster.start_pruning()
        cluster.wait_for_pruning(1)
        cluster.set_retention("--forever")
        cluster.wait_for_archive(cluster.get_status(0)["certified_height"], 0)
        cluster.stop_members(cluster.members, signal.SIGTERM)
        run_documented_rsync('"$ARCHIVE/" "$COPY/"', archive, copy)
        for path in cluster.list_segment_files(0, "archive", 1).values():
            metadata = path.stat()
            path.write_bytes(bytes(metadata.st_size))
            os.utime(path, ns=(metadata.st_atime_ns, metadata.st_mtime_ns))
        cluster.expect_exit(6, 0, "audit")

        # The backup job runs once more before the damage is found.
        run_documented_rsync('"$ARCHIVE/" "$COPY/"', archive, copy)
        run_documented_rsync('"$COPY/" "$ARCHIVE/"', archive, copy)
        cluster.expect_exit(0, 0, "audit")
