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
        cluster.write_config(0, retention_bytes=1_000_000, archive_directory="archive")
        archive, copy = cluster.get_home(0) / "archive", tmp_path / "copy"
        cluster.start_replicas(cluster.members)
        cluster.pay_until("a bucket is archived", lambda: list(archive.glob("*/*1.archive")))
        cluster.stop_replicas(cluster.members, signal.SIGTERM)
        run_documented_rsync('"$ARCHIVE/" "$COPY/"', archive, copy)
        for path in archive.glob("*/000000000000.archive"):
            metadata = path.stat()
            path.write_bytes(bytes(metadata.st_size))
            os.utime(path, ns=(metadata.st_atime_ns, metadata.st_mtime_ns))
        assert cluster.run_command(0, "audit").returncode != 0

        run_documented_rsync('"$COPY/" "$ARCHIVE/"', archive, copy)
        audit = cluster.run_command(0, "audit")
        assert audit.returncode == 0, audit
