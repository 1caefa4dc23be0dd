"""What scripts/check_upgrade.py does with a real binary of release 0.5.0 or 0.6.0."""

import json
import os
import subprocess
from pathlib import Path

from .cluster import Cluster, read_release
from .earlier_payments import EarlierPayments, create_cluster
from .rolling_upgrade import (
    PREVIOUS_RELEASE,
    activate_rules,
    apply_load,
    upgrade_in_turn,
    wait_for_two_epochs,
)


def write_sample(directory: Path, sample: Path) -> None:
    """Bank 3 stops early. The others prune into their archives, and are then killed."""
    with create_cluster(directory, 4) as cluster:
        cluster.start_members(cluster.members)
        cluster.submit_proposal("replication", "--pin", "coded")
        wait_for_two_epochs(cluster)
        height = cluster.pay_transfers(0, 1, 20, 1_500)
        payments = EarlierPayments(cluster)
        cluster.start_pruning()
        cluster.wait_for_pruning(height)
        cluster.set_retention("--forever")
        cluster.stop_members([3])
        cluster.submit_proposal("close-day", "--day", 1)
        (directory / "expected").mkdir()
        for bank in (0, 1):
            path = directory / f"expected/statement-{bank}.json"
            cluster.expect_exit(0, bank, "statement", bank, "--day", 1, "--output", path)
        for result in payments.results:
            path = directory / f"expected/receipt-{result.receipt.reference}.json"
            path.write_text(result.receipt.to_json())
        payments.open_reservation()
        cluster.wait_for_snapshot(0)
        cluster.pay_transfers(0, 1, 5, 1_500)
        transfer = "transfer --from 0-6 --to 1-6 --amount 7 --reference last --receipt"
        cluster.expect_exit(0, 0, *transfer.split(), directory / "receipt.json")
        cluster.stop_members(list(cluster.processes))
        for member in cluster.members:
            audit = cluster.expect_exit(0, member, "audit")
            (directory / f"expected/audit-{member}.json").write_text(json.dumps(audit))
        reservation = json.dumps(payments.reservations[0].position)
        (directory / "expected/reservation.json").write_text(reservation)
        names = ["start.log", "archive.log", "replica.log", "*.sock*", "start-space", "recycled/*"]
        excluded = [f"--exclude={name}" for name in [*names, "payments-*", "proposal-*"]]
        owner = ["--owner=0", "--group=0", "--numeric-owner"]
        subprocess.run(["tar", "-cJf", sample, *excluded, *owner, "-C", directory, "."], check=True)


def upgrade_at_once(cluster: Cluster, new_binary: str) -> None:
    """All members are killed under load, and start with `new_binary`."""
    cluster.start_members(cluster.members)
    payments = EarlierPayments(cluster)
    with apply_load(cluster):
        cluster.wait_for_snapshot(0)
        payments.open_reservation()
        cluster.stop_members(cluster.members)
        os.environ["WULAN_BINARY"] = new_binary
        cluster.start_members(cluster.members)
        cluster.wait_for_full_margin()
        payments.check_repeats()
        activate_rules(cluster)
        payments.accept_reservation()
        payments.check_repeats()
    for member in cluster.members:
        cluster.expect_exit(0, member, "audit")


def check_release(old: Path, new: Path | None, sample: Path | None, directory: Path) -> None:
    os.environ["WULAN_BINARY"] = str(old)
    if sample:
        write_sample(directory / "sample", sample)
    if new:
        upgrade_cluster = upgrade_in_turn if read_release() == PREVIOUS_RELEASE else upgrade_at_once
        with create_cluster(directory / "upgrade", 7) as cluster:
            upgrade_cluster(cluster, str(new.resolve()))
