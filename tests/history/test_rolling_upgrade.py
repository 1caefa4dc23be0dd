"""Seven members of the previous release change to this one under load, and activate its rules."""

import os
import subprocess
from pathlib import Path

from .earlier_payments import create_cluster
from .rolling_upgrade import upgrade_in_turn


def test_members_upgrade_in_turn_and_can_go_back_until_the_activation(tmp_path, monkeypatch):
    script = Path(__file__).parents[2] / "scripts/build-previous-release"
    new_binary = os.environ["WULAN_BINARY"]
    monkeypatch.setenv("WULAN_BINARY", subprocess.check_output([script], text=True).strip())
    with create_cluster(tmp_path, 7) as cluster:
        upgrade_in_turn(cluster, new_binary)
