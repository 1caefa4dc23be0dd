"""Seeded runs of the manual's procedures, after which every retained payment is read back.

`WULAN_HISTORY_SEEDS=0,1,2 pytest tests/history/test_seeded.py` runs each seed under every policy,
with 4 and with 10 members. Without that variable, one short run does each procedure once.
"""

import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import time

import pytest

from .cluster import Cluster

POLICIES = ["fixed:pbft:full", "fixed:pbft:partial", "fixed:pbft:coded", "learned"]
SEEDS = [int(seed) for seed in os.environ.get("WULAN_HISTORY_SEEDS", "").split(",") if seed]
RUNS = list(itertools.product([4, 10], POLICIES, SEEDS)) or [(4, "fixed:pbft:coded", 0)]


class Run:
    """With an even seed, f + 1 members retain everything. Otherwise f do, each in an archive."""

    def __init__(self, cluster, seed):
        self.cluster, self.random = cluster, random.Random(seed)
        members = self.random.sample(cluster.members, len(cluster.members))
        self.archiving_members = members[: cluster.fault_bound]
        self.complete_members = members[: cluster.fault_bound + 1 - seed % 2]
        for member in self.archiving_members:
            cluster.write_config(member, retention_bytes=500_000, archive_directory="archive")
        for member in members[len(self.complete_members) :]:
            retention_bytes = self.random.randrange(1_000_000, 4_000_000)
            cluster.write_config(member, retention_bytes=retention_bytes)

    def pay_files(self):
        for _ in range(3):
            payer, payee = self.random.sample(self.cluster.members, 2)
            remittance_bytes = self.random.choice([100, 5_000, 40_000, 40_000])
            self.cluster.pay_transfers(payer, payee, self.random.randrange(1, 30), remittance_bytes)

    def replace_all_disks(self):
        """Each bank reads only its own margin, and that many disks are then lost at once."""
        cluster = self.cluster
        members = self.random.sample(cluster.members, len(cluster.members))

        def replace_permitted_disks():
            margin = cluster.get_status(members[0]).get("fault_margin", 0)
            if margin > 0:
                cluster.replace_disks(members[:margin])
                del members[:margin]
                if self.random.random() < 0.5:
                    self.pay_files()
            return not members

        cluster.wait_until("all disks are replaced", replace_permitted_disks)

    def restart_all(self):
        signal_number = self.random.choice([signal.SIGKILL, signal.SIGTERM])
        self.cluster.stop_replicas(self.cluster.members, signal_number)
        self.cluster.start_replicas(self.cluster.members)

    def damage_files(self):
        """Damage counts as a fault from the start, so the next one waits for the scrub."""
        cluster, member = self.cluster, self.random.choice(self.cluster.members)
        cluster.wait_for_full_margin()
        cluster.stop_replicas([member], signal.SIGTERM)
        for extension in ("log", "fill", "payloads"):
            paths = sorted(cluster.get_home(member).glob(f"data/*/*/*.{extension}"))
            for path in self.random.sample(paths, min(len(paths), 1)):
                content = bytearray(path.read_bytes())
                if content:
                    content[self.random.randrange(len(content))] ^= 0xFF
                    path.write_bytes(content)
        cluster.start_replicas([member])
        cluster.wait_until("a scrub", lambda: cluster.get_status(member).get("scrub_pass_count"))
        # The replica asks its store for damage once a second.
        time.sleep(2)

    def restore_archive(self):
        """The backup job runs once more between the loss of an archive and its restore."""
        cluster, member = self.cluster, self.random.choice(self.archiving_members)
        archive, backup = (cluster.get_home(member) / name for name in ("archive", "backup"))
        cluster.wait_for_full_margin()
        cluster.stop_replicas([member], signal.SIGTERM)
        copy_archive(archive, backup)
        for directory in filter(os.path.isdir, archive.iterdir()):
            shutil.rmtree(directory)
        cluster.start_replicas([member])
        self.pay_files()
        copy_archive(archive, backup)
        cluster.stop_replicas([member], signal.SIGTERM)
        copy_archive(backup, archive)
        cluster.start_replicas([member])

    def verify_history(self):
        cluster = self.cluster
        pruning_members = set(cluster.members) - set(self.complete_members)

        def pay_and_check_pruning():
            self.pay_files()
            return all(cluster.get_oldest_height(member) > 1 for member in pruning_members)

        cluster.wait_until("each short retention has pruned", pay_and_check_pruning)
        # Heartbeats would move the oldest heights during the reads.
        cluster.stop_replicas(pruning_members, signal.SIGTERM)
        for member in pruning_members:
            cluster.write_config(member)
        cluster.start_replicas(pruning_members)
        cluster.wait_for_full_margin()
        cluster.wait_until(
            "the latest payees have their copies",
            lambda: (
                not any(
                    cluster.get_status(member)["payload_backlog_blocks"]
                    for member in self.complete_members
                )
            ),
        )
        for member in self.complete_members:
            audit = json.loads(cluster.run_command(member, "audit").stdout)
            assert (audit["status"], audit["missing_own_request_count"]) == ("passed", 0), audit
        payment_count = 0
        for bank in cluster.members:
            is_complete = bank in self.complete_members
            is_complete |= len(self.complete_members) > cluster.fault_bound
            first_height = 1 if is_complete else cluster.get_oldest_height(bank)
            payment_count += cluster.assert_payments(bank, first_height)
        return payment_count


def copy_archive(source, destination):
    options = ["--archive", "--backup", "--suffix", f".{time.time_ns()}", "--exclude", "*.tmp"]
    subprocess.run(["rsync", *options, f"{source}/", f"{destination}/"], check=True)


@pytest.mark.parametrize(("member_count", "policy", "seed"), RUNS)
def test_every_retained_payment_survives_the_procedures(tmp_path, member_count, policy, seed):
    with Cluster(tmp_path, member_count, policy) as cluster:
        run = Run(cluster, seed)
        cluster.start_replicas(cluster.members)
        steps = [run.replace_all_disks, run.restart_all, run.damage_files, run.restore_archive]
        steps *= 2 if SEEDS else 1
        for _ in range(4):
            run.pay_files()
        for step in run.random.sample(steps, len(steps)):
            run.pay_files()
            print(step.__name__, flush=True)
            step()
        payment_count = run.verify_history()
        print(f"{payment_count} debits and credits were read back")
        assert payment_count > 0
