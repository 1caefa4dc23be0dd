"""Seeded faults and procedures under load, after which every payment is read back and proved.

`WULAN_HISTORY_SEEDS=0,1,2 pytest tests/history/test_seeded.py` runs each seed under every policy,
with 4 and with 10 members. Without that variable, one short run has each fault once. Under
`scripts/with-s3-server`, all archives but that of member 0 are in S3.
"""

import contextlib
import itertools
import os
import random
import shutil
import signal
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from .cluster import Cluster, flip_byte
from .s3 import IS_S3_SERVER_RUNNING

POLICIES = ["fixed:pbft:full", "fixed:pbft:coded", "learned"]
SEEDS = [int(seed) for seed in os.environ.get("WULAN_HISTORY_SEEDS", "").split(",") if seed]
RUNS = list(itertools.product([4, 10], POLICIES, SEEDS)) or [(4, "fixed:pbft:coded", 0)]
SCRUB = {"scrub_period_s": 10}


@contextlib.contextmanager
def run_load(cluster, seed):
    generator, is_finished = random.Random(seed), threading.Event()

    def pay_files():
        while not is_finished.wait(0.2):
            payer, payee = generator.sample(cluster.members, 2)
            remittance_bytes = generator.choice([100, 1_000, 5_000, 40_000])
            cluster.pay_transfers(payer, payee, generator.randrange(1, 30), remittance_bytes)

    with ThreadPoolExecutor() as executor:
        load = executor.submit(pay_files)
        try:
            yield
        finally:
            is_finished.set()
        load.result()


class Run:
    def __init__(self, cluster, seed):
        self.cluster, self.random = cluster, random.Random(seed)
        for member in cluster.members:
            if IS_S3_SERVER_RUNNING and member > 0:
                cluster.create_s3_archive(member)
            cluster.write_config(member, storage=SCRUB, archive=SCRUB)

    def select_members(self, count):
        return self.random.sample(self.cluster.members, count)

    def pay_members(self, members):
        payer = self.random.choice(self.cluster.members)
        return max(self.cluster.pay_transfers(payer, member, 10, 5_000) for member in members)

    def wait_for_archives(self):
        height = self.pay_members([0])
        for member in self.cluster.members:
            self.cluster.wait_for_archive(height, member)

    def replace_all_disks(self):
        """Each bank reads only its own margin, and that many disks are then lost at once."""
        cluster = self.cluster
        members = self.select_members(len(cluster.members))

        def replace_permitted_disks():
            margin = cluster.get_status(members[0]).get("fault_margin", 0)
            if margin > 0:
                cluster.replace_disks(members[:margin])
                del members[:margin]
            return not members

        cluster.wait_until("all disks are replaced", replace_permitted_disks)

    def restart_all(self):
        signal_number = self.random.choice([signal.SIGKILL, signal.SIGTERM])
        self.cluster.stop_members(self.cluster.members, signal_number)
        self.cluster.start_members(self.cluster.members)

    def stop_members_beyond_retention(self):
        cluster, members = self.cluster, self.select_members(self.cluster.fault_bound)
        cluster.wait_for_full_margin()
        cluster.stop_members(members)
        cluster.wait_for_pruning(self.pay_members(members))
        cluster.start_members(members)

    def interrupt_archives(self):
        """One archive too few is left for a quorum."""
        cluster, members = self.cluster, self.select_members(self.cluster.fault_bound + 1)
        with contextlib.ExitStack() as outages:
            for member in members:
                outages.enter_context(cluster.interrupt_archive(member))
            height = self.pay_members(members)
            cluster.wait_for_expiry(height, 0)
            assert max(map(cluster.get_watermark, cluster.members)) <= height
        cluster.wait_for_pruning(height)

    def damage_file(self, paths):
        for path in self.random.sample(sorted(paths), min(len(paths), 1)):
            flip_byte(path, self.random.randrange(path.stat().st_size))

    def damage_files(self):
        """Damage counts as a fault from the start, so the next one waits for the scrub."""
        cluster, [member] = self.cluster, self.select_members(1)
        cluster.wait_for_full_margin()
        cluster.stop_replicas([member], signal.SIGTERM)
        for extension in ("log", "blocks", "share"):
            self.damage_file(list(cluster.get_home(member).glob(f"data/**/*.{extension}")))
        cluster.start_replicas([member])
        count = cluster.get_archive_status(0)["scrub_pass_count"]
        for extension in ("blocks", "share", "remittances"):
            self.damage_file(list(cluster.get_home(0).glob(f"archive/segments/*/*.{extension}")))
        cluster.wait_until("a scrub", lambda: cluster.get_status(member).get("scrub_pass_count"))
        cluster.wait_until(
            "a whole scrub of the archive",
            lambda: cluster.get_archive_status(0)["scrub_pass_count"] > count + 1,
        )

    def replace_archives(self):
        cluster, members = self.cluster, self.select_members(self.cluster.fault_bound)
        self.wait_for_archives()
        cluster.stop_archives(members)
        for member in members:
            if member in cluster.relays:
                cluster.relays[member].prefix = uuid.uuid4().hex
                cluster.write_config(member, storage=SCRUB, archive=SCRUB)
            else:
                shutil.rmtree(cluster.get_home(member) / "archive")
            assert "wulan archive init" in cluster.expect_exit(1, member, "archive")["error"]
            cluster.expect_exit(0, member, "archive", "init")
        cluster.start_archives(members)

    def verify_history(self):
        """Each bank reads its payments with only its own archive running."""
        cluster = self.cluster
        cluster.wait_for_pruning(self.pay_members([0]))
        cluster.set_retention("--forever")
        self.wait_for_archives()
        cluster.wait_for_full_margin()
        cluster.stop_archives(cluster.members, signal.SIGTERM)
        payment_count = 0
        for member in cluster.members:
            cluster.start_archives([member])
            cluster.wait_until(
                "the replica reaches its archive",
                lambda own=member: cluster.get_status(own)["archive"]["is_available"],
            )
            payment_count += cluster.assert_payments(member)
            assert cluster.expect_exit(0, member, "audit")["status"] == "passed"
            cluster.stop_archives([member])
        return payment_count


@pytest.mark.parametrize(("member_count", "policy", "seed"), RUNS)
def test_every_payment_survives_the_faults(tmp_path, member_count, policy, seed):
    with Cluster(tmp_path, member_count, policy) as cluster:
        run = Run(cluster, seed)
        cluster.start_members(cluster.members)
        cluster.set_retention("--duration-s", 10 if SEEDS else 3)
        steps = [run.replace_all_disks, run.restart_all, run.damage_files, run.replace_archives]
        steps += [run.stop_members_beyond_retention, run.interrupt_archives]
        steps *= 2 if SEEDS else 1
        with run_load(cluster, seed):
            cluster.wait_for_pruning(run.pay_members(cluster.members))
            for step in run.random.sample(steps, len(steps)):
                print(step.__name__, flush=True)
                step()
        payment_count = run.verify_history()
        print(f"{payment_count} debits and credits were read back")
        assert payment_count > 0
