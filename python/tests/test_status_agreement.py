"""Transactions go through gateways and as files, under faults. Each has one final status.

One replica lies to terminals and another lags. Records expire, the history is pruned, and the
directory and the keys of banks and of a replica change.
"""

import collections
import concurrent.futures
import contextlib
import datetime
import itertools
import os
import random
import re
import subprocess
import time
from pathlib import Path

import pytest
from hub import Hub, format_followup, prune_history, run_hub_cluster
from iso_messages import BICS, create_uetr, format_pacs_004, format_pacs_008, read_fields
from local_cluster import TEST_TIMEOUT_S, run_cluster, wait_until
from lying_replica import CREDIT, STATUSES, LyingReplica
from test_dropped_records import drop_instant_records

# An even seed has rules version 5, and an odd one version 6.
SEEDS = range(int(os.environ.get("WULAN_STATUS_SEEDS", "2")))
INSTANT_LIFETIME_S = 8
# Under rules version 6, a bank retains as many expired instant records.
STANDARD_CAPACITY = 320
NEW_BIC = "EEEEDEFFXXX"
PAYMENT_KINDS = ["standard", "instant", "standard", "unfunded", "instant", "new agent"]
PAYMENT_COUNT = 3 * len(PAYMENT_KINDS)
ACTIONS = ["pay", "return", "recall", "enquire", "enquire as payee"]
FINAL_CODES = ("ACSC", "ACTC", "RJCT")


class Exchange:
    """Payment N has N + 1 euros, and its return N + 1 cents. Every second return has no `RtrId`."""

    def __init__(self, directory, liar):
        self.directory, self.liar, self.file_numbers = directory, liar, itertools.count()
        self.processes, self.network, self.hubs = contextlib.ExitStack(), None, []
        self.payments = {}
        # By the subject and the payment's number, each final status with its position.
        self.statuses = collections.defaultdict(set)

    def restart_cluster(self):
        self.processes.close()
        cluster = run_cluster(self.directory / "cluster", has_gateways=True)
        self.network = self.processes.enter_context(cluster)
        self.hubs = [Hub(url) for url in self.network.gateway_urls]

    def find_position(self, number):
        return next(
            (own for code, own in set(self.statuses["pay", number]) if code == "ACSC"), None
        )

    def create_payment(self, number):
        kind = PAYMENT_KINDS[number % len(PAYMENT_KINDS)]
        text = format_pacs_008((number, "9000000" if kind == "unfunded" else str(number + 1)))
        if kind == "instant":
            now = datetime.datetime.now(datetime.UTC).isoformat()
            elements = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>"
            text = text.replace("<ChrgBr>", f"{elements}<AccptncDtTm>{now}</AccptncDtTm><ChrgBr>")
        text = text.replace(BICS[1], NEW_BIC) if kind == "new agent" else text
        return self.payments.setdefault(number, text)

    def create_message(self, action, number, is_varied):
        """Return the bank and the text. A varied copy has another date, or adds the position."""
        position = is_varied and self.find_position(number)
        position_element = f"<OrgnlClrSysRef>{position}</OrgnlClrSysRef>" if position else ""
        if action == "pay":
            text = self.create_payment(number)
            return 0, re.sub(r"(?<=<IntrBkSttlmDt>)\d{4}", "2999", text) if position else text
        if action == "return":
            text = format_pacs_004(f"R{number}", number, f"0.{number + 1:02}")
            if number % 2:
                text = re.sub("<RtrId>.*</RtrId>(.*</OrgnlUETR>)", rf"\1{position_element}", text)
            return 1, text
        definition = "camt.056.001.08" if action == "recall" else "pacs.028.001.03"
        text = format_followup(definition, number, position_element, payer=0)
        return int(action == "enquire as payee"), text

    def run_file(self, bank, text):
        path = self.directory / f"{next(self.file_numbers)}.xml"
        path.write_text(text)
        key_path = self.network.directory / f"bank-{bank}/terminal.key"
        command = self.network.create_command("transfer", "--file", path, key_path=key_path)
        subprocess.run(command, capture_output=True, check=False, timeout=TEST_TIMEOUT_S)
        report = Path(f"{path}.pacs.002.xml")
        return read_fields(report, "TxInfAndSts", "TxSts", "ClrSysRef") if report.exists() else []

    def post_message(self, bank, text):
        with self.hubs[bank].send_call("/messages", text) as response:
            assert response.status in (200, 429, 503)
            return read_fields(response, "TxInfAndSts", "TxSts", "ClrSysRef")

    def deliver_message(self, action, number, is_file, is_varied):
        """Return whether the status is final."""
        bank, text = self.create_message(action, number, is_varied)
        deliver = self.run_file if is_file and action in ("pay", "return") else self.post_message
        statuses = {own for own in deliver(bank, text) if own[0] in FINAL_CODES}
        self.statuses["pay" if action.startswith("enquire") else action, number] |= statuses
        return bool(statuses)

    def run_round(self, generator):
        """Deliver every message in a random order, while one replica repeatedly falls behind."""
        deliveries = [
            (action, number, generator.random() < 0.5, generator.random() < 0.5)
            for action, number in itertools.product(ACTIONS, range(PAYMENT_COUNT))
        ]
        generator.shuffle(deliveries)
        lagging_replica = generator.choice([own for own in range(4) if own != self.liar])
        with concurrent.futures.ThreadPoolExecutor(12) as executor:
            futures = [executor.submit(self.deliver_message, *own) for own in deliveries]
            while concurrent.futures.wait(futures, 0.3).not_done:
                with self.network.pause_replicas(lagging_replica):
                    time.sleep(0.3)
        for future in futures:
            future.result()
        assert not {key: own for key, own in self.statuses.items() if len(own) > 1}

    def submit_proposal(self, *arguments):
        directory = self.directory / f"proposal-{next(self.file_numbers)}"
        directory.mkdir()
        self.network.submit_proposal(directory, *arguments)

    def replace_encryption_keys(self):
        for home in (self.network.directory / f"bank-{bank}" for bank in (0, 1)):
            for name in ("tag", "reading"):
                self.network.run_command("keygen", f"--{name}-key", home / f"{name}.key")
            self.network.run_command("admin", "publish-keys", key_path=home / "admin.key")

    def replace_replica_keys(self):
        path = self.directory / "replica.key"
        self.submit_proposal("replace-keys", "--bank", 3, "--new-replica-key", path)
        self.processes.close()
        path.replace(self.network.directory / "bank-3/replica.key")
        self.restart_cluster()

    def read_ledger(self):
        """Return the positions of each payment, return and recall, up to a new marker payment."""
        positions = collections.defaultdict(list)
        for bank in (0, 1):
            request = ["--from", f"{1 - bank}-1", "--to", f"{bank}-1", "--amount", 1]
            key_path = self.network.directory / f"bank-{1 - bank}/terminal.key"
            self.network.run_command("transfer", *request, key_path=key_path)
            events = self.hubs[bank].stream_events()
            for event in itertools.takewhile(lambda own: own.get("to", "")[-2:] != "-1", events):
                if action := {"payment": "pay", "return": "return", "recall": "recall"}.get(
                    event.get("type")
                ):
                    uetr = event.findtext(".//{*}OrgnlUETR") or event.get("reference")
                    number = [*map(create_uetr, range(PAYMENT_COUNT))].index(uetr)
                    positions[action, number].append(event.get("position"))
        return positions

    def prune_history(self):
        positions = filter(None, map(self.find_position, range(PAYMENT_COUNT)))
        last_position = max(positions, key=lambda own: int(own.split(":")[0]))
        prune_history(self.network, self.directory, self.hubs[1], last_position)
        # A replica keeps its latest blocks in memory.
        self.restart_cluster()


def finish_deliveries(exchange, number):
    """Only an expired instant payment, and the follow-ups of an unpaid one, may stay pending."""
    is_instant = PAYMENT_KINDS[number % len(PAYMENT_KINDS)] == "instant"
    for action in ACTIONS:
        if exchange.find_position(number) or (action == "pay" and not is_instant):
            wait_until(lambda action=action: exchange.deliver_message(action, number, False, False))


@pytest.mark.parametrize("seed", SEEDS)
def test_no_transaction_gets_two_final_statuses(tmp_path, seed):
    generator, directory = random.Random(seed), tmp_path / "cluster"
    directory.mkdir()
    rules_version = 5 + seed % 2
    parameters = {"rules_version": rules_version, "snapshot_interval_us": 10**6}
    if rules_version == 6:
        parameters["references"] = {"window_us": 7 * 86_400 * 10**6, "capacity": STANDARD_CAPACITY}
    with run_hub_cluster(directory, INSTANT_LIFETIME_S, **parameters) as network:
        cluster_id = bytes.fromhex(network.cluster.id)
    # The payer's or the payee's own replica lies.
    exchange = Exchange(tmp_path, liar=generator.randrange(2))
    liar = LyingReplica(directory / f"bank-{exchange.liar}", cluster_id, seed)
    with liar.serve_terminals(), exchange.processes:
        changes = [
            exchange.replace_encryption_keys,
            exchange.replace_replica_keys,
            lambda: exchange.submit_proposal(
                "agents", "--set", f"{NEW_BIC}=1-8", "--set", f"{BICS[1]}=1-6"
            ),
        ]
        generator.shuffle(changes)
        expiry_index = generator.randrange(len(changes))
        for index, apply_change in enumerate([exchange.restart_cluster, *changes]):
            apply_change()
            exchange.run_round(generator)
            if index == expiry_index:
                time.sleep(INSTANT_LIFETIME_S)
                if rules_version == 6:
                    drop_instant_records(exchange.network, batch_length=16)
        exchange.restart_cluster()
        for number in range(PAYMENT_COUNT):
            finish_deliveries(exchange, number)
        positions = exchange.read_ledger()
        accounts = ["0-5", "1-5", "1-6", "1-8"]
        credits = [*map(exchange.network.read_credit, accounts)]
        exchange.prune_history()
        exchange.run_round(generator)
        assert [*map(exchange.network.read_credit, accounts)] == credits
    assert liar.lie_counts[STATUSES] and liar.lie_counts[CREDIT]
    for action, number in itertools.product(ACTIONS[:3], range(PAYMENT_COUNT)):
        statuses, actual = exchange.statuses[action, number], positions[action, number]
        if actual:
            assert len(actual) == 1, (action, number)
            assert statuses == {("ACTC", None) if action == "recall" else ("ACSC", actual[0])}, (
                action,
                number,
            )
        else:
            assert statuses <= {("RJCT", None)}, (action, number)
    assert {code for own in exchange.statuses.values() for code, _ in own} == set(FINAL_CODES)
