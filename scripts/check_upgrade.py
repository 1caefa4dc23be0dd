"""Kill the replicas of an earlier release under load, and upgrade or save what they stored.

With --new, the script upgrades the cluster with real processes and checks the result.
With --sample, it writes the archive that crates/cli/tests/upgrade reads.
From release 0.5.0 on, it needs the Python package. From 0.6.0, it upgrades one member at a time.
"""

import argparse
import csv
import json
import os
import random
import re
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

# With one of six stopped, partial replication still leaves one running member a compact form.
BANKS = [f"bank-{index}" for index in range(6)]
QUORUM = 4
# The rules after a migration, and the latest ones.
BASE_RULES_VERSION = 5
RULES_VERSION = 7
CRASH_COUNT = 3
ACCOUNT_COUNT = 10
BALANCE = 100_000_000
LOG_TAIL_CHARACTERS = 1_000
RENT_PAYMENT = "transfer --from 0-1 --to 0-2 --amount 7 --remittance rent --reference rent"
# Below the kernel's ephemeral ports, which any connection can take while a replica is stopped.
PORTS = iter(random.sample(range(8_000, 9_900), 1_000))


class Cluster:
    """Runs commands and replicas in one directory."""

    def __init__(self, binary: Path, directory: Path, cleanup: ExitStack) -> None:
        self.binary = binary.resolve()
        self.directory = directory
        self.cleanup = cleanup
        # Releases 0.1.0 and 0.2.0 print the same version number.
        usage = subprocess.check_output([self.binary, "admin", "--help"], text=True)
        self.is_version_1 = "request-enrolment" not in usage
        release = subprocess.check_output([self.binary, "--version"], text=True)
        self.is_legacy = release.split()[-1] == "0.1.0"
        self.is_version_4 = release.split()[-1] == "0.4.0"
        self.is_current = release.split()[-1] not in ("0.1.0", "0.3.0", "0.4.0")

    def run_command(self, arguments: str, expected_code: int | None = 0) -> Any:
        command = [str(self.binary), *arguments.split(), "--json"]
        result = subprocess.run(command, cwd=self.directory, capture_output=True, text=True)
        if expected_code not in (None, result.returncode):
            raise RuntimeError(f"{arguments}: exit code {result.returncode}: {result}")
        return json.loads(result.stdout.splitlines()[-1]) if result.stdout else result.stderr

    def send_request(self, arguments: str, key: str, expected_code: int | None = 0) -> Any:
        return self.run_command(f"{arguments} --genesis genesis.json --key {key}", expected_code)

    def start_process(self, arguments: str, log_name: str) -> subprocess.Popen[bytes]:
        log = self.cleanup.enter_context((self.directory / f"{log_name}.txt").open("a"))
        command = [str(self.binary), *arguments.split()]
        process = subprocess.Popen(command, cwd=self.directory, stdout=log, stderr=log)
        self.cleanup.callback(kill_processes, process)
        return process

    def get_status(self, bank: str) -> Any:
        return self.run_command(f"status --home {bank} --wait 60")

    def start_replicas(self, banks: list[str] = BANKS) -> list[subprocess.Popen[bytes]]:
        replicas = [self.start_process(f"start --home {bank}", bank) for bank in banks]
        for bank, replica in zip(banks, replicas, strict=True):
            try:
                self.get_status(bank)
            except RuntimeError as error:
                log = (self.directory / f"{bank}.txt").read_text()[-LOG_TAIL_CHARACTERS:]
                raise RuntimeError(f"{bank} has exit code {replica.poll()}: {log}") from error
        return replicas

    def apply_proposal(self, name: str, arguments: str) -> None:
        genesis = "--genesis genesis.json"
        self.run_command(f"admin propose {arguments} --output {name}.json {genesis}")
        for bank in BANKS[:QUORUM]:
            output = f"--output {bank}/{name}.json"
            self.send_request(f"admin approve {name}.json {output}", f"{bank}/admin.key")
        approvals = " ".join(f"{bank}/{name}.json" for bank in BANKS[:QUORUM])
        self.send_request(f"admin submit {name}.json {approvals}", "bank-0/admin.key")
        for path in self.directory.rglob(f"{name}.json"):
            path.unlink()


def kill_processes(*processes: subprocess.Popen[bytes]) -> None:
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("the condition is false after 60 s")
        time.sleep(0.02)


def allocate_address() -> str:
    for port in PORTS:
        with suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return f"127.0.0.1:{port}"
    raise RuntimeError("no port of PORTS is free")


def create_homes(cluster: Cluster) -> None:
    """Banks 1 and 2 prune and archive their history, and the others keep it."""
    for bank in BANKS:
        addresses = f"--peer-address {allocate_address()} --client-address {allocate_address()}"
        cluster.run_command(f"keygen --home {bank} --name {bank} {addresses}")
    members = " ".join(f"{bank}/member.json" for bank in BANKS)
    replication = "partial" if cluster.is_legacy else "coded"
    policy = "learned" if cluster.is_version_1 else f"fixed:leaderless:{replication}"
    cluster.run_command(f"genesis --name sample --policy {policy} {members}")
    genesis_path = cluster.directory / "genesis.json"
    genesis = json.loads(genesis_path.read_text())
    genesis["parameters"].update(snapshot_interval_us=2_000_000, epoch_duration_us=200_000)
    for member in genesis["members"]:
        member["accounts"] = [{"first_number": 0, "count": ACCOUNT_COUNT, "balance": BALANCE}]
    genesis_path.write_text(json.dumps(genesis))
    for bank in BANKS:
        operator = f"--operator-address {allocate_address()}"
        cluster.run_command(f"init --home {bank} --genesis genesis.json {operator}")
        settings = "[storage]\nsegment_bytes = 65536\n"
        if bank in BANKS[1:3]:
            settings += 'retention_bytes = 1\narchive_directory = "archive"\n'
            (cluster.directory / bank / "archive").mkdir()
        config_path = cluster.directory / bank / "config.toml"
        config_path.write_text(config_path.read_text().replace("[storage]\n", settings))


def run_every_operation(cluster: Cluster, protocol: str) -> None:
    admin_key = "bank-0/admin.key"
    for name in ("terminal", "revoked"):
        (public_key,) = cluster.run_command(f"keygen --terminal {name}.key").values()
        enrolment = public_key
        if not cluster.is_version_1:
            request = cluster.send_request("admin request-enrolment --bank 0", f"{name}.key")
            enrolment = f"{request['enrolment']} --max-amount {BALANCE}"
        cluster.send_request(f"admin enrol {enrolment}", admin_key)
    cluster.send_request(f"admin revoke {public_key}", admin_key)
    cluster.send_request("admin open-account 0-100", admin_key)
    cluster.send_request("admin freeze 0-9", admin_key)
    cluster.apply_proposal("issue", "issue --account 0-100 --amount 5000")
    cluster.apply_proposal("withdraw", "withdraw --account 0-100 --amount 700")
    cluster.apply_proposal("cap", "debit-cap --bank 1 --cap 10")
    cluster.apply_proposal("protocols", f"protocols --pin {protocol}")
    payment = "transfer --from 0-100 --to 1-1 --amount 300 --remittance invoice"
    cluster.send_request(f"{payment} --receipt receipt.json", "terminal.key")
    cluster.send_request(
        "transfer --from 0-9 --to 1-1 --amount 1 --reference more", "terminal.key", 3
    )
    cluster.send_request("balance 0-100", "terminal.key")


def replace_replica_keys(cluster: Cluster, bank: int) -> None:
    cluster.apply_proposal("keys", f"replace-keys --bank {bank} --new-replica-key new.key")
    (cluster.directory / "new.key").replace(cluster.directory / BANKS[bank] / "replica.key")


def create_remittance(amount: int) -> str:
    """Returns a text that is long enough for a lane to split it into shards."""
    return f"amount-{amount}".ljust(1_500, ".")


def return_coded_payment(cluster: Cluster) -> None:
    payment = f"transfer --from 0-1 --to 2-1 --amount 50 --remittance {create_remittance(0)}"
    cluster.send_request(f"{payment} --receipt credit.json", "terminal.key")
    arguments = "--amount 20 --reason AM05 --reference refund --remittance refund"
    cluster.send_request(f"return --original-receipt credit.json {arguments}", "bank-2/admin.key")


def reject_message(cluster: Cluster) -> None:
    """Pays a pacs.008 whose second transaction gets a final rejection, and then funds that one."""
    cluster.apply_proposal("currency", "currency EUR:2")
    accounts = "identifier,account\nEEEEDEFF,4-1\nFFFFFRPP,5-1\n"
    (cluster.directory / "accounts.csv").write_text(accounts)
    transactions = "".join(
        f"<CdtTrfTxInf><PmtId><EndToEndId>E{number}</EndToEndId>"
        f"<UETR>abc00000-0000-4000-8000-00000000000{number}</UETR></PmtId>"
        f'<IntrBkSttlmAmt Ccy="EUR">{amount}</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>'
        "<Dbtr><Nm>Debtor</Nm></Dbtr>"
        "<DbtrAgt><FinInstnId><BICFI>EEEEDEFFXXX</BICFI></FinInstnId></DbtrAgt>"
        "<CdtrAgt><FinInstnId><BICFI>FFFFFRPPXXX</BICFI></FinInstnId></CdtrAgt>"
        "<Cdtr><Nm>Creditor</Nm></Cdtr><RmtInf><Ustrd>invoice</Ustrd></RmtInf></CdtTrfTxInf>"
        for number, amount in ((1, 1), (2, BALANCE // 100))
    )
    now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    (cluster.directory / "message.xml").write_text(
        '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>'
        f"<GrpHdr><MsgId>M1</MsgId><CreDtTm>{now}</CreDtTm><NbOfTxs>2</NbOfTxs>"
        f"<IntrBkSttlmDt>{now[:10]}</IntrBkSttlmDt><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>"
        f"</GrpHdr>{transactions}</FIToFICstmrCdtTrf></Document>"
    )
    arguments = "transfer --file message.xml --account-map accounts.csv"
    cluster.send_request(arguments, "bank-4/admin.key", 3)
    cluster.send_request("transfer --from 4-2 --to 4-1 --amount 100", "bank-4/admin.key")


def wait_for_decision(cluster: Cluster) -> None:
    epoch = cluster.get_status(BANKS[4])["epoch"]
    wait_until(lambda: cluster.get_status(BANKS[4])["epoch"] > epoch + 2)


def pay_in_every_replication_mode(cluster: Cluster) -> None:
    """Under `coded`, a lane seals a short remittance as `partial`."""
    for mode, length in (("partial", 7), ("coded", 1_500), ("full", 1_500)):
        if mode == "full":
            cluster.apply_proposal("pin", "replication --pin full")
            wait_for_decision(cluster)
        payment = f"transfer --from 4-3 --to 1-3 --amount {length} --reference {mode}"
        payment += f" --remittance {mode.ljust(length, '.')} --receipt {mode}.json"
        cluster.send_request(payment, "bank-4/admin.key")
    cluster.apply_proposal("unpin", "replication")


def order_read(cluster: Cluster) -> bool:
    """An idle cluster creates few blocks, and takes no snapshot."""
    return bool(cluster.send_request("balance 0-100", "terminal.key"))


def has_pruned_a_bucket(cluster: Cluster) -> bool:
    path = "data/history/00000000/000000000000.heights"
    return not any((cluster.directory / bank / path).exists() for bank in BANKS[1:3])


def save_answers(cluster: Cluster) -> None:
    """Stores what this release answers, for a comparison after the upgrade."""
    directory = cluster.directory / "expected"
    directory.mkdir()
    for index, bank in enumerate(BANKS):
        key = f"{bank}/admin.key"
        statement = f"statement {index} --day 1 --output expected/statement-{index}.json"
        cluster.send_request(f"{statement} --replica 0", key)
        feed = cluster.send_request(f"feed {index} --limit 1000 --replica 0", key)
        (directory / f"feed-{index}.json").write_text(json.dumps(feed))
    positions = "net-positions --day 1 --output expected/positions.json"
    cluster.send_request(positions, "bank-0/admin.key")


def save_audits(cluster: Cluster) -> None:
    for index, bank in enumerate(BANKS):
        audit = cluster.run_command(f"audit --home {bank}", None)
        (cluster.directory / "expected" / f"audit-{index}.json").write_text(json.dumps(audit))


def create_history(cluster: Cluster, protocol: str) -> list[subprocess.Popen[bytes]]:
    """Bank 3 stops early. One key change precedes the latest snapshot, and one follows it."""
    replicas = cluster.start_replicas()
    # Release 0.4.0 prunes nothing that a stopped member lacks.
    if not cluster.is_version_4:
        kill_processes(replicas[3])
    run_every_operation(cluster, protocol)
    if not cluster.is_legacy:
        return_coded_payment(cluster)
        reject_message(cluster)
    if cluster.is_version_4:
        pay_in_every_replication_mode(cluster)
    if not cluster.is_version_1:
        cluster.send_request(RENT_PAYMENT, "terminal.key")
        cluster.apply_proposal("day", "close-day --day 1")
        cluster.apply_proposal("limits", "reference-limits --bank 1 --capacity 9 --window-hours 9")
        replace_replica_keys(cluster, 2)
        kill_processes(replicas[2])
        (replicas[2],) = cluster.start_replicas([BANKS[2]])
    archives = [cluster.directory / bank / "archive" for bank in BANKS[1:3]]
    wait_until(lambda: all(any(archive.rglob("*.archive")) for archive in archives))
    if cluster.is_version_4:
        wait_until(lambda: order_read(cluster) and has_pruned_a_bucket(cluster))
        save_answers(cluster)
        kill_processes(replicas[3])
    height = cluster.get_status(BANKS[0])["certified_height"]
    wait_until(
        lambda: order_read(cluster) and cluster.get_status(BANKS[0])["snapshot_height"] > height
    )
    if not cluster.is_version_1:
        replace_replica_keys(cluster, 3)
    return replicas


def kill_under_load(
    cluster: Cluster, replicas: list[subprocess.Popen[bytes]], amounts: range
) -> None:
    """Pays each of `amounts` once. Bank 0 stops last, so its log may end above the others."""
    rows = [
        (
            f"0-{random.randrange(9)}",
            f"{random.randint(1, 3)}-{random.randrange(9)}",
            amount,
            "" if cluster.is_legacy else create_remittance(amount),
        )
        for amount in amounts
    ]
    name = f"payments.{amounts.start}.csv"
    with (cluster.directory / name).open("w") as file:
        csv.writer(file).writerows([("from", "to", "amount", "remittance"), *rows])
    arguments = f"transfer --file {name} --genesis genesis.json --key terminal.key"
    if not cluster.is_version_1:
        arguments += f" --batch-id batch-{amounts.start}"
    payer = cluster.start_process(arguments, "payer")
    while payer.poll() is None and not cluster.get_status(BANKS[0])["pending_request_count"]:
        pass
    time.sleep(random.uniform(0, 0.03))
    kill_processes(*replicas[1:])
    kill_processes(replicas[0], payer)


def continue_payment_file(cluster: Cluster, amounts: range) -> Any:
    if cluster.is_current:
        path = cluster.directory / f"payments.{amounts.start}.csv"
        today = time.strftime("%Y-%m-%d", time.gmtime())
        path.write_text(f"list,batch-{amounts.start}\ndate,{today}\n{path.read_text()}")
        arguments = f"transfer --file {path.name}"
        # A killed run of release 0.2.0 leaves no file to continue.
        old_paths = cluster.directory.glob(f"{path.name}.*")
        if any(old_path.suffix in (".csv", ".journal") for old_path in old_paths):
            arguments += " --continue-old-run"
        return cluster.send_request(arguments, "terminal.key")
    arguments = f"transfer --file payments.{amounts.start}.csv --batch-id batch-{amounts.start}"
    # A batch of release 0.2.0 that was killed before it wrote results needs this confirmation.
    error = cluster.send_request(arguments, "terminal.key", None).get("error", "")
    if confirmation := re.search(r" --new-list [0-9a-f]{16}", error):
        arguments += confirmation[0]
    # Its paid rows are then reported as `batch_conflict`.
    return cluster.send_request(arguments, "terminal.key", 3 if confirmation else 0)


def check_payment_file(cluster: Cluster, amounts: range) -> None:
    """Continues the killed run. The rows of all runs have distinct amounts."""
    result = continue_payment_file(cluster, amounts)
    paid_amounts, page = [], {"next": "0:0", "is_complete": False}
    while not page["is_complete"]:
        page = cluster.send_request(f"feed 0 --start {page['next']}", "terminal.key")
        for row in page["rows"]:
            if "consortium" not in row["entry"]["operation"]:
                (transfer,) = row["entry"]["operation"].values()
                amount = int(transfer.get("transfer", transfer)["amount"])
                if row["remittance"] in ("", create_remittance(amount)):
                    paid_amounts.append(amount)
    if sorted(paid_amounts) != list(range(1, amounts.stop)):
        raise RuntimeError(f"the feed lists the amounts {sorted(paid_amounts)}, expected each once")
    print("the payment file paid each row once:", result["rows"])


def convert_config(cluster: Cluster, bank: str) -> None:
    """Follows the advice with which the new release refuses the old settings."""
    error = cluster.run_command(f"start --home {bank}", 1)["error"]
    if "storage.segment_bytes: rename it to log_file_bytes" not in error:
        raise RuntimeError(f"the error does not name the old setting: {error}")
    path = cluster.directory / bank / "config.toml"
    text = path.read_text().replace("\nsegment_bytes", "\nlog_file_bytes")
    text, count = re.subn(r"(?m)^(retention_bytes|archive_directory) = .*\n", "", text)
    text += '\n[archive]\nlocation = "new-archive"\n'
    if count:
        text += 'import_directory = "archive"\n'
    path.write_text(text)
    (cluster.directory / bank / "new-archive").mkdir()
    cluster.run_command(f"archive init --home {bank}")


def check_refusal(old: Cluster, new: Cluster) -> None:
    """Runs a quorum, one of whose members has the old release."""
    releases = {BANKS[4]: old, BANKS[1]: new, BANKS[2]: new, BANKS[5]: new}
    replicas = [own.start_process(f"start --home {bank}", bank) for bank, own in releases.items()]
    time.sleep(3)
    error = new.run_command("status --home bank-5", None)["error"]
    if "members [0, 3, 4] have not reported" not in error or replicas[0].poll() is not None:
        raise RuntimeError(f"bank 4 exited, or bank 5 has the status {error}")
    kill_processes(*replicas)


def check_old_terminal(old: Cluster) -> None:
    """A terminal of release 0.4.0 still pays and verifies, but gets no final rejection."""
    payment = "transfer --from 4-5 --to 5-5 --amount 3 --remittance plain --receipt plain.json"
    old.send_request(payment, "bank-4/admin.key")
    old.run_command("verify-receipt plain.json --genesis genesis.json")
    message = (old.directory / "message.xml").read_text().replace("abc00000", "def00000")
    (old.directory / "later.xml").write_text(message.replace(">M1<", ">M2<"))
    balance = old.send_request("balance 4-1", "bank-4/admin.key")["balance"]
    arguments = "transfer --file later.xml --account-map accounts.csv"
    result = old.send_request(arguments, "bank-4/admin.key", None)
    reports = "".join(path.read_text() for path in old.directory.glob("later.xml.*.xml"))
    if (
        "RJCT" in reports
        or old.send_request("balance 4-1", "bank-4/admin.key")["balance"] != balance
    ):
        raise RuntimeError(f"a message of release 0.4.0 got a verdict: {result} {reports}")
    print("a message of release 0.4.0:", result)


def check_second_delivery(cluster: Cluster) -> None:
    """No delivery pays the transaction that the earlier release rejected, but a new one settles."""
    key, message = "bank-4/admin.key", (cluster.directory / "message.xml").read_text()
    balance = cluster.send_request("balance 4-1", key)["balance"]
    (cluster.directory / "copy.xml").write_text(message)
    for name, expected_code in (("copy", None), ("message", 3), ("copy", 3)):
        arguments = f"transfer --file {name}.xml --account-map accounts.csv"
        result = cluster.send_request(arguments, key, expected_code)
        if cluster.send_request("balance 4-1", key)["balance"] != balance:
            raise RuntimeError(f"{name}.xml paid a rejected transaction: {result}")
    now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    message = re.sub("<CreDtTm>[^<]*", f"<CreDtTm>{now}", message.replace("abc00000", "fed00000"))
    (cluster.directory / "new.xml").write_text(re.sub(r'"EUR">\d+', '"EUR">0.01', message))
    cluster.send_request("transfer --file new.xml --account-map accounts.csv", key)


def has_latest_rules(cluster: Cluster) -> bool:
    return all(cluster.get_status(bank)["rules_version"] == RULES_VERSION for bank in BANKS)


def check_repeated_reference(cluster: Cluster) -> None:
    balance = cluster.send_request("balance 0-1", "terminal.key")["balance"]
    cluster.send_request(RENT_PAYMENT, "terminal.key")
    if cluster.send_request("balance 0-1", "terminal.key")["balance"] != balance:
        raise RuntimeError("the reference of the earlier release was paid again")


def check_audits(cluster: Cluster) -> None:
    """Waits until no member is faulty and every audit passes."""
    wait_until(lambda: all(cluster.get_status(bank)["fault_margin"] == 1 for bank in BANKS))
    audits = [f"audit --home {bank}" for bank in BANKS]
    wait_until(lambda: all(cluster.run_command(own, None)["status"] == "passed" for own in audits))
    print(cluster.run_command("audit --home bank-1")["message"])


def check_upgrade(old: Cluster, new: Cluster, amounts: range) -> None:
    for bank in BANKS[:4] + BANKS[5:]:
        convert_config(new, bank)
    check_refusal(old, new)
    old_config = (new.directory / "bank-4/config.toml").read_text()
    convert_config(new, BANKS[4])
    # From release 0.3.0 on, a quorum suffices, even without the longest log.
    first_banks = BANKS if old.is_legacy else BANKS[1 : 1 + QUORUM]
    for _ in range(CRASH_COUNT):
        replicas = [new.start_process(f"start --home {bank}", bank) for bank in first_banks]
        time.sleep(random.uniform(0, 0.7))
        kill_processes(*replicas)
    started_at = time.monotonic()
    replicas = new.start_replicas(first_banks)
    print(f"{len(replicas)} replicas are ready after {time.monotonic() - started_at:.1f} s")
    replicas += new.start_replicas([bank for bank in BANKS if bank not in first_banks])
    archives = [new.start_process(f"archive --home {bank}", "archives") for bank in BANKS]
    if any("block is void" in (new.directory / f"{bank}.txt").read_text() for bank in BANKS):
        raise RuntimeError("the upgrade has discarded a logged block")
    result = new.run_command("verify-receipt receipt.json --genesis genesis.json", None)
    if result.get("has_retired_signers"):
        # The key asks the members for a confirmation.
        result = new.send_request("verify-receipt receipt.json", "terminal.key")
    if result["status"] != "settled":
        raise RuntimeError(f"the old receipt does not verify: {result}")
    check_payment_file(new, amounts)
    new.send_request("transfer --from 0-100 --to 2-2 --amount 4000 --reference all", "terminal.key")
    new.send_request("transfer --from 0-100 --to 2-2 --amount 1", "terminal.key", 3)
    check_audits(new)
    if new.get_status(BANKS[0])["rules_version"] != BASE_RULES_VERSION:
        raise RuntimeError(f"the rules version is not {BASE_RULES_VERSION}")
    if (old.directory / "message.xml").exists():
        if old.is_version_4:
            check_old_terminal(old)
        check_second_delivery(new)
    wait_until(lambda: not any(new.directory.glob("*/data/legacy")))
    new.apply_proposal("rules", f"rules --version {RULES_VERSION}")
    wait_until(lambda: order_read(new) and has_latest_rules(new))
    kill_processes(*replicas)
    replicas = new.start_replicas()
    if not old.is_version_1:
        check_repeated_reference(new)
    new.send_request("transfer --from 0-1 --to 2-2 --amount 1 --reference last", "terminal.key")
    check_audits(new)
    new.apply_proposal("retention", "retention --duration-s 1")
    wait_until(lambda: order_read(new) and new.get_status(BANKS[1])["history"]["watermark"] > 1)
    check_audits(new)
    kill_processes(*replicas, *archives)
    (new.directory / "bank-4/config.toml").write_text(old_config)
    print("the earlier release:", old.run_command("start --home bank-4", 1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the binary of an earlier release")
    parser.add_argument("--via", type=Path, help="a later release, to run between the two")
    parser.add_argument("--new", type=Path, help="the binary to upgrade to")
    parser.add_argument("--sample", type=Path, help="the .tar.xz file to write")
    parser.add_argument("--row-count", type=int, default=600)
    parser.add_argument("--protocol", default="pbft", help="the one that runs at the kill")
    arguments = parser.parse_args()
    # The earlier releases needed no such choice.
    os.environ.update(WULAN_ALLOW_UNREFERENCED="1", WULAN_DERIVE_REFERENCES="1")
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        old = Cluster(arguments.old, directory, cleanup)
        if old.is_current:
            sys.path.append(str(Path(__file__).parents[1]))
            from tests.history.recent_releases import check_release

            return check_release(old.binary, arguments.new, arguments.sample, directory)
        create_homes(old)
        amounts = range(1, arguments.row_count + 1)
        kill_under_load(old, create_history(old, arguments.protocol), amounts)
        if arguments.via:
            old = Cluster(arguments.via, directory, cleanup)
            replicas = old.start_replicas()
            check_payment_file(old, amounts)
            amounts = range(amounts.stop, amounts.stop + arguments.row_count)
            kill_under_load(old, replicas, amounts)
        if arguments.sample:
            if old.is_version_4:
                save_audits(old)
            excluded = [f"--exclude={name}" for name in ("*.txt", "start-space", "recycled/*")]
            owner = ["--owner=0", "--group=0", "--numeric-owner"]
            command = ["tar", "-cJf", arguments.sample, *excluded, *owner, "-C", directory, "."]
            subprocess.run(command, check=True)
        if arguments.new:
            check_upgrade(old, Cluster(arguments.new, directory, cleanup), amounts)


if __name__ == "__main__":
    main()
