"""Time the business-day and key commands through each interface, on four local replicas.

Needs the installed package, and a release binary in WULAN_BINARY. Day 1 has 1,000 transfers, day 2
has --transfers, and day 3 has 1,000 again. Ten million transfers take about 15 GB.
"""

import argparse
import datetime
import itertools
import json
import multiprocessing
import os
import random
import statistics
import struct
import subprocess
import sys
import tempfile
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "python/tests"))
sys.path.insert(0, str(Path(__file__).parent.parent / "python/examples"))

from http_terminal import Signer, encode_account
from local_cluster import run_cluster
from measure_clients import measure_seconds

import wulan

SMALL_DAY_TRANSFERS = 1_000
CHUNK_TRANSFERS = 10_000
SAMPLE_COUNT = 3
FILE_NUMBERS = itertools.count()


def send_transfers(bank, count):
    """Debit accounts by a Zipf distribution, so that account 0 pays 13% and account 999 0.013%."""
    cluster, key = wulan.read_cluster("genesis.json"), wulan.read_key(f"bank-{bank}/terminal.key")
    client = wulan.Client(cluster, key, allow_unreferenced=True)
    weights = [1 / rank for rank in range(1, 1_001)]
    while count > 0:
        numbers = random.choices(range(1_000), weights, k=min(count, CHUNK_TRANSFERS))
        requests = [
            client.sign_transfer(
                f"{bank}-{number}",
                f"{(bank + random.randint(1, 3)) % 4}-{number}",
                random.randint(1, 99),
                f"Invoice {random.getrandbits(48)}",
            )
            for number in numbers
        ]
        count -= sum(result.status == "settled" for result in client.submit_requests(requests))


def fill_day(count):
    with multiprocessing.get_context("spawn").Pool(4) as pool:
        pool.starmap(send_transfers, [(bank, count // 4) for bank in range(4)])


def run_wulan(arguments, key="bank-0/admin.key"):
    environment = os.environ | {"WULAN_GENESIS": "genesis.json", "WULAN_KEY": key}
    command = [os.environ["WULAN_BINARY"], *arguments.split()]
    return subprocess.check_output(command, env=environment, text=True, stderr=subprocess.STDOUT)


def report_time(name, action, count=SAMPLE_COUNT):
    samples = sorted(measure_seconds(action) for _ in range(count))
    print(f"  {name}: {statistics.median(samples):.3f} s, worst {samples[-1]:.3f} s", flush=True)


def report_command(arguments, count=SAMPLE_COUNT):
    def run_once():
        if "--output" in arguments:
            Path(arguments.split()[-1]).unlink(missing_ok=True)
        run_wulan(arguments)

    report_time(arguments[:80], run_once, count)


def report_proposal(action):
    def submit_proposal():
        proposal, *approvals = [f"file-{next(FILE_NUMBERS)}.json" for _ in range(4)]
        run_wulan(f"admin propose {action} --output {proposal}")
        for bank, approval in enumerate(approvals):
            run_wulan(f"admin approve {proposal} --output {approval}", f"bank-{bank}/admin.key")
        run_wulan(f"admin submit {proposal} {' '.join(approvals)}")

    report_time(f"propose, approve and submit {action}", submit_proposal, 1)


def send_query(network, query):
    signer = Signer(network.cluster.id, Path("bank-0/admin.key"))
    body = json.dumps({"query": signer.sign_query(query)}).encode()
    with urllib.request.urlopen(f"http://{network.api_addresses[0]}/v1/queries", body) as response:
        return json.load(response)


def read_summary(network, scope, day):
    encoded_scope = b"\x01\x00\x00" if scope == 0 else b"\x00" + encode_account(scope)
    progress, answer = b"\x00", {}
    while "summary" not in answer:
        answer = send_query(
            network, b"\x08" + encoded_scope + struct.pack("<BI", 0, day) + progress
        )
        assert answer.get("code") in (None, "undecided"), answer
        if "progress" in answer:
            progress = b"\x01" + bytes.fromhex(answer["progress"])


def measure_statement(network, client, scope, day, count):
    statement = f"statement {scope} --day {day}"
    report_command(f"{statement} --without-receipts --output statement.json", count)
    report_command(f"{statement} --output statement.csv", count)
    report_command("verify-statement statement.json", count)
    report_command("verify-statement statement.csv", count)
    report_command(f"rebuild-{statement} --home bank-0 --output rebuilt.csv", 1)
    report_time("HTTP, one summary", lambda: read_summary(network, scope, day), count)
    report_time(
        "Python",
        lambda: print(f"  {len(client.export_statement(scope, day=day).list_rows())} rows"),
        1,
    )


def measure_reads(network, client, day):
    report_command(f"net-positions --day {day} --output positions.json")
    report_command("verify-positions positions.json")
    report_time("Python", lambda: client.read_closed_day(day))
    report_time("HTTP", lambda: send_query(network, b"\x07" + struct.pack("<I", day)))
    for table in ("terminals", "caps", "accounts"):
        report_command(f"admin list {table}")
    report_time("Python", client.list_accounts)
    report_time("HTTP", lambda: send_query(network, b"\x09\x01" + bytes(8)))
    report_command(f"statement 0-0 --from {datetime.datetime.now().astimezone().isoformat()}")
    measure_statement(network, client, 0, day, SAMPLE_COUNT)


def measure_administration(network, day):
    enrolment = wulan.Key(os.urandom(32)).request_enrolment(network.cluster, 0)
    report_command(f"admin enrol --read-only {enrolment}")
    report_proposal("suspend --bank 3")
    report_proposal(f"replace-keys --bank 3 --new-admin-key admin-{day}.key --keep-all-terminals")
    report_proposal("reinstate --bank 3")
    member = json.loads(network.genesis_path.read_text())["members"][0]
    host = "localhost" if day == 1 else "127.0.0.1"
    peer, client = (
        member[name].replace("127.0.0.1", host) for name in ("peer_address", "client_address")
    )
    report_command(f"admin set-addresses --peer-address {peer} --client-address {client}", 1)
    report_command("members")


def run_measurements():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--transfers", type=int, default=10_000_000)
    transfer_count = parser.parse_args().transfers
    with tempfile.TemporaryDirectory() as directory, run_cluster(Path(directory)) as network:
        os.chdir(directory)
        client = wulan.Client(network.cluster, wulan.read_key("bank-0/admin.key"))
        for day, count in enumerate([SMALL_DAY_TRANSFERS, transfer_count, SMALL_DAY_TRANSFERS], 1):
            print(f"Day {day}, with {count} transfers")
            fill_day(count)
            report_proposal(f"close-day --day {day}")
            if day != 2:
                measure_reads(network, client, day)
                measure_administration(network, day)
        run_wulan("statement 0-999 --day 2 --output day-2.csv")
        report_command("rebuild-statement 0-999 --day 3 --home bank-0 --after day-2.csv")
        print("Earlier days")
        for scope, day in [(0, 1), ("0-999", 2), ("0-0", 2), (0, 2)]:
            measure_statement(network, client, scope, day, 1)
        report_proposal("replace-keys --bank 3 --new-replica-key replica.key")


if __name__ == "__main__":
    run_measurements()
