"""What scripts/check_upgrade.py does with a real binary of release 0.5.0."""

import json
import os
import subprocess
import time
import uuid
from datetime import UTC, datetime
from pathlib import Path

from .cluster import Cluster
from .rolling_upgrade import create_client, read_balance, upgrade_in_turn

INSTANT_LIFETIME_S = 2


def create_cluster(directory: Path, member_count: int) -> Cluster:
    cluster = Cluster(directory, member_count, "learned")
    genesis = json.loads((directory / "genesis.json").read_text())
    limits = {"window_us": INSTANT_LIFETIME_S * 1_000_000, "capacity": 1_000_000}
    genesis["parameters"]["instant_references"] = limits
    for path in directory.glob("**/genesis.json"):
        path.write_text(json.dumps(genesis))
    for member in cluster.members:
        cluster.erase_data(member)
    return cluster


def has_retained_records(cluster: Cluster) -> bool:
    """Repeat an expired instant payment as a standard one, which rules version 5 pays again."""
    client, uetr = create_client(cluster, 0), str(uuid.uuid4())
    balance = read_balance(client, "0-5")
    for accepted_at in (datetime.now(UTC), None):
        request = client.sign_transfer("0-5", "1-5", 1, reference=uetr, accepted_at=accepted_at)
        assert client.submit_request(request).status == "settled"
        time.sleep(INSTANT_LIFETIME_S + 2)
    return {1: True, 2: False}[balance - read_balance(client, "0-5")]


def write_sample(directory: Path, sample: Path) -> None:
    """Bank 3 stops early. The others prune into their archives, and are then killed."""
    with create_cluster(directory, 4) as cluster:
        cluster.start_members(cluster.members)
        height = cluster.pay_transfers(0, 1, 20, 1_500)
        cluster.start_pruning()
        cluster.wait_for_pruning(height)
        cluster.set_retention("--forever")
        cluster.stop_members([3])
        assert not has_retained_records(cluster)
        cluster.submit_proposal("close-day", "--day", 1)
        cluster.wait_for_snapshot(0)
        transfer = "transfer --from 0-6 --to 1-6 --amount 7 --reference last --receipt"
        cluster.expect_exit(0, 0, *transfer.split(), directory / "receipt.json")
        cluster.stop_members(list(cluster.processes))
        (directory / "expected").mkdir()
        for member in cluster.members:
            audit = cluster.expect_exit(0, member, "audit")
            (directory / f"expected/audit-{member}.json").write_text(json.dumps(audit))
        names = ["start.log", "archive.log", "replica.log", "*.sock*", "start-space", "recycled/*"]
        excluded = [f"--exclude={name}" for name in [*names, "payments-*", "proposal-*"]]
        owner = ["--owner=0", "--group=0", "--numeric-owner"]
        subprocess.run(["tar", "-cJf", sample, *excluded, *owner, "-C", directory, "."], check=True)


def check_release(old: Path, new: Path | None, sample: Path | None, directory: Path) -> None:
    os.environ["WULAN_BINARY"] = str(old)
    if sample:
        write_sample(directory / "sample", sample)
    if new:
        with create_cluster(directory / "upgrade", 7) as cluster:

            def check_installation(_: int) -> None:
                assert not has_retained_records(cluster)

            def has_new_rules() -> bool:
                return has_retained_records(cluster)

            upgrade_in_turn(cluster, str(new.resolve()), 6, has_new_rules, check_installation)
