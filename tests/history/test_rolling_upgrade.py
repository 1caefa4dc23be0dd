"""Seven members change to a later release under load, and then activate its rules."""

import os
import subprocess
from pathlib import Path

from .cluster import Cluster
from .rolling_upgrade import create_client, read_log, upgrade_in_turn

# Above the limit that the next release's rule sets, and above any balance.
LARGE_AMOUNT = 2**63


def build_next_release():
    binary = Path(os.environ["WULAN_BINARY"])
    script = Path(__file__).parents[2] / "scripts/build-next-release"
    subprocess.run([script, *["--release"] * (binary.parent.name == "release")], check=True)
    return str(binary.with_name("wulan-next"))


def test_members_upgrade_in_turn_and_can_go_back_until_the_activation(tmp_path):
    next_binary = build_next_release()
    with Cluster(tmp_path, 7, "learned") as cluster:

        def has_new_rules():
            client = create_client(cluster, 0)
            code = client.submit_request(client.sign_transfer("0-1", "1-1", LARGE_AMOUNT)).code
            return {"insufficient_funds": False, "amount_limit_exceeded": True}[code]

        def check_installation(member):
            assert ("the peer's release" in read_log(cluster, member)) == (member > 0)

        upgrade_in_turn(cluster, next_binary, 7, has_new_rules, check_installation)
