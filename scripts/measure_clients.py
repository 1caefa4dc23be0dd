"""Time each client interface against a local cluster of four replicas.

Needs the installed package, and a release binary in WULAN_BINARY.
"""

import argparse
import http.client
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "python/tests"))

from local_cluster import run_cluster
from payment_lists import write_list

import wulan

SAMPLE_COUNT = 100
BULK_COUNT = 100_000
HTTP_BATCH_SIZE = 1_000
HTTP_CONNECTION_COUNT = 4


def draw_transfers(count):
    """Return skewed transfers from bank 0 to the other banks."""
    numbers = random.choices(range(1_000), [1 / rank for rank in range(1, 1_001)], k=count)
    return [
        (f"0-{number}", f"{random.randint(1, 3)}-{random.randrange(1_000)}", random.randint(1, 99))
        for number in numbers
    ]


def measure_seconds(action):
    started_at = time.perf_counter()
    action()
    return time.perf_counter() - started_at


def report_latency(name, action):
    samples = sorted(1e3 * measure_seconds(action) for _ in range(SAMPLE_COUNT))
    print(f"{name}: median {statistics.median(samples):.1f} ms, worst {samples[-1]:.1f} ms")


def report_duration(name, action):
    print(f"{name}: {measure_seconds(action):.2f} s")


def run_command(network, *arguments):
    subprocess.run(network.create_command(*arguments), check=True, capture_output=True)


def pay_in_python(client, transfers):
    results = client.submit_requests(client.sign_transfer(*transfer) for transfer in transfers)
    assert all(result.status is wulan.Status.SETTLED for result in results)


def pay_over_http(network, requests):
    """Send `requests` in one call, and again those that are refused as busy."""
    connection = http.client.HTTPConnection(network.api_addresses[0])
    connection.request("POST", "/v1/requests/batch", json.dumps({"requests": requests}))
    results = json.load(connection.getresponse())["results"]
    unsettled = [pair for pair in zip(requests, results, strict=True) if "receipt" not in pair[1]]
    assert all(result["status"] == "settled" or result["code"] == "busy" for result in results)
    if unsettled:
        time.sleep(0.05)
        pay_over_http(network, [request for request, _ in unsettled])


def sign_transfers(client, count):
    return [client.sign_transfer(*transfer).to_bytes().hex() for transfer in draw_transfers(count)]


def write_payments(path, count):
    transfers = enumerate(draw_transfers(count))
    rows = (f"{a},{b},{n},{path.name}/{i},invoice {i}\n" for i, (a, b, n) in transfers)
    write_list(
        path, f"list-{uuid.uuid4()}", "from,to,amount,reference,remittance\n" + "".join(rows)
    )
    return path


def measure_single_calls(network, client):
    transfer = ["transfer", "--from", "0-1", "--to", "1-1", "--amount", 1, "--allow-unreferenced"]
    report_latency("Python, one transfer", lambda: pay_in_python(client, [("0-1", "1-1", 1)]))
    report_latency("HTTP, one transfer", lambda: pay_over_http(network, sign_transfers(client, 1)))
    report_latency("wulan transfer", lambda: run_command(network, *transfer))
    repeat = [*transfer, "--reference", "repeat"]
    report_latency("wulan transfer, repeated reference", lambda: run_command(network, *repeat))
    report_latency("wulan lookup --reference", lambda: run_command(network, "lookup", *repeat[-2:]))


def measure_files(network):
    for count in [10, BULK_COUNT]:
        arguments = ["transfer", "--file", write_payments(network.directory / str(count), count)]
        for name, command in [
            (f"CSV of {count} rows, dry run", [*arguments, "--dry-run"]),
            ("  its run", arguments),
            ("  its rerun", arguments),
        ]:
            report_duration(name, lambda command=command: run_command(network, *command))
    feed = ["feed", 0, "--all"]
    report_duration("Feed of all those transfers", lambda: run_command(network, *feed))
    report_duration("  without receipts", lambda: run_command(network, *feed, "--without-receipts"))


def pay_with_references(client, transfers):
    results = client.submit_requests(
        client.sign_transfer(*transfer, reference=str(index))
        for index, transfer in enumerate(transfers)
    )
    assert all(result.status is wulan.Status.SETTLED for result in results)


def measure_bulk_calls(network, client):
    transfers = draw_transfers(BULK_COUNT)
    report_duration(f"Python, {BULK_COUNT} transfers", lambda: pay_in_python(client, transfers))
    for name in ["  with references", "  all repeated"]:
        report_duration(name, lambda: pay_with_references(client, transfers))
    batches = [
        sign_transfers(client, HTTP_BATCH_SIZE) for _ in range(BULK_COUNT // HTTP_BATCH_SIZE)
    ]
    with ThreadPoolExecutor(HTTP_CONNECTION_COUNT) as pool:
        report_duration(
            f"HTTP, {BULK_COUNT} transfers",
            lambda: list(pool.map(pay_over_http, [network] * len(batches), batches)),
        )


def measure_reads(network, client):
    for account in ["0-0", "0-999"]:
        name = f"Python, statement page of {account}"
        report_latency(name, lambda account=account: client.read_statement(account))
    report_latency("Python, feed page of 1000 rows", lambda: client.read_feed(0, row_limit=1_000))
    report_latency("wulan statement", lambda: run_command(network, "statement", "0-0"))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--history", type=int, default=0, help="transfers to add before the reads")
    history_count = parser.parse_args().history
    with tempfile.TemporaryDirectory() as directory, run_cluster(Path(directory)) as network:
        client = network.create_client(allow_unreferenced=True)
        measure_single_calls(network, client)
        measure_files(network)
        measure_bulk_calls(network, client)
        for _ in range(history_count // BULK_COUNT):
            pay_in_python(client, draw_transfers(BULK_COUNT))
        measure_reads(network, client)
