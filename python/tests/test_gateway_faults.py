"""Two hubs exchange payments while their gateways and replicas are killed."""

import concurrent.futures
import contextlib
import http.client
import itertools
import os
import random
import signal
import subprocess
import threading
import time
from xml.etree import ElementTree

import pytest
from hub import Hub, format_followup, start_gateway
from iso_messages import create_uetr, format_pacs_008
from local_cluster import INITIAL_BALANCE, run_cluster, wait_until

SENDER_COUNT = 8
KILL_COUNT = int(os.environ.get("WULAN_GATEWAY_KILLS", "9"))
OUTAGES = (OSError, http.client.HTTPException)
ACCEPTANCE = "<TxSts>ACCP</TxSts>"
DECLINE = "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>"


class Exchange:
    """Payment N has N cents. Every seventh lacks funds, and the payee declines every fifth."""

    def __init__(self, network):
        self.payer, self.payee = map(Hub, network.gateway_urls[:2])
        self.numbers = itertools.count(1)
        self.is_sending, self.is_receiving = threading.Event(), threading.Event()
        # By UETR, the number and every final status.
        self.reports = {}
        # What a hub's database would commit together.
        self.bookings, self.cursor = [], ""
        self.interruption_count = 0

    def deliver_message(self, hub, message):
        """Return the final status and the position."""
        while self.is_receiving.is_set():
            with contextlib.suppress(*OUTAGES), hub.send_call("/messages", message) as response:
                root = ElementTree.fromstring(response.read())
                assert response.status in (200, 429, 503)
                if (status := root.findtext(".//{*}TxSts")) in ("ACSC", "RJCT"):
                    return status, root.findtext(".//{*}ClrSysRef")
            self.interruption_count += 1
            time.sleep(0.05)
        raise TimeoutError

    def send_payments(self):
        while self.is_sending.is_set():
            number = next(self.numbers)
            cents = number + (2 * INITIAL_BALANCE if number % 7 == 0 else 0)
            message = format_pacs_008((number, f"{cents // 100}.{cents % 100:02}"))
            statuses = {self.deliver_message(self.payer, message) for _ in range(1 + number % 2)}
            self.reports[create_uetr(number)] = number, statuses

    def receive_events(self, executor):
        answers = []
        while True:
            with contextlib.suppress(*OUTAGES):
                for event in self.payee.stream_events(self.cursor and f"?after={self.cursor}"):
                    reference = event.get("reference")
                    if reference == create_uetr(0):
                        return answers
                    if event.get("type") == "reservation":
                        number = int(event.findtext(".//{*}EndToEndId")[1:])
                        answer = DECLINE if number % 5 == 0 else ACCEPTANCE
                        message = format_followup("pacs.002.001.10", number, answer, payer=0)
                        future = executor.submit(self.deliver_message, self.payee, message)
                        answers.append((reference, future))
                    elif event.get("type") == "payment":
                        assert event.get("content") == "message"
                        self.bookings.append((reference, event.get("position")))
                    self.cursor = event.get("id")
            if not self.is_receiving.is_set():
                raise TimeoutError
            time.sleep(0.05)


def kill_processes(network, exchange, processes):
    """Kill each of the two gateways and one replica in turn, in a random order, under load."""
    seed = random.randrange(2**32)
    print(f"seed={seed}")
    generator, replica = random.Random(seed), seed % 2
    process_ids = [*network.gateway_process_ids[:2], network.process_ids[replica]]
    rounds = (generator.sample(range(3), 3) for _ in range(KILL_COUNT // 3))
    for victim in itertools.chain.from_iterable(rounds):
        count = len(exchange.bookings) + generator.randrange(5, 30)
        wait_until(lambda: len(exchange.bookings) >= count)  # noqa: B023
        os.kill(process_ids[victim], signal.SIGKILL)
        status_path = f"/proc/{process_ids[victim]}/fd"
        wait_until(lambda: not count_files(status_path))  # noqa: B023
        time.sleep(generator.uniform(0.05, 0.3))
        if victim == 2:
            home = network.directory / f"bank-{replica}"
            command = [os.environ["WULAN_BINARY"], "start", "--home", home]
            processes.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        else:
            port = int(network.gateway_urls[victim].rsplit(":", 1)[1])
            key_path = network.directory / f"bank-{victim}/terminal.key"
            processes.append(start_gateway(network, key_path, port))
        process_ids[victim] = processes[-1].pid


def count_files(path):
    with contextlib.suppress(OSError):
        return len(os.listdir(path))
    return 0


@pytest.mark.parametrize("requires_acceptance", [False, True])
def test_each_payment_is_booked_once_and_each_status_agrees_with_the_ledger(
    tmp_path, requires_acceptance
):
    processes = []
    with (
        run_cluster(tmp_path, has_gateways=True) as network,
        contextlib.ExitStack() as cleanup,
        concurrent.futures.ThreadPoolExecutor(3 * SENDER_COUNT) as executor,
    ):
        cleanup.callback(lambda: [(own.kill(), own.wait()) for own in processes])
        if requires_acceptance:
            admin_path = tmp_path / "bank-1/admin.key"
            network.run_command("admin", "require-acceptance", key_path=admin_path)
        exchange = Exchange(network)
        exchange.is_sending.set()
        exchange.is_receiving.set()
        try:
            receiver = executor.submit(exchange.receive_events, executor)
            senders = [executor.submit(exchange.send_payments) for _ in range(SENDER_COUNT)]
            kill_processes(network, exchange, processes)
            exchange.is_sending.clear()
            for sender in senders:
                sender.result(120)
            # The last event is a transfer inside the bank, which needs no acceptance.
            client = network.create_client(1)
            request = client.sign_transfer("1-1", "1-2", 1, reference=create_uetr(0))
            assert client.submit_request(request).status == "settled"
            answers = {key: future.result(120) for key, future in receiver.result(120)}
        except BaseException:
            for process_id in network.gateway_process_ids[:2] + [own.pid for own in processes]:
                with contextlib.suppress(OSError):
                    os.kill(process_id, signal.SIGKILL)
            raise
        finally:
            exchange.is_sending.clear()
            exchange.is_receiving.clear()
        pages = client.stream_feed(1, follow=False)
        rows = [row for page in pages for row in page.rows if row.to_account == "1-5"]
        credits = [(row.reference, "{}:{}".format(*row.position)) for row in rows]
        assert exchange.bookings == credits
        positions = dict(credits)
        assert len(positions) == len(credits) and positions.keys() <= exchange.reports.keys()
        for uetr, (number, statuses) in exchange.reports.items():
            expected = ("ACSC", positions[uetr]) if uetr in positions else ("RJCT", None)
            assert statuses == {expected} and answers.get(uetr, expected) == expected
            is_payable = number % 7 and not (requires_acceptance and number % 5 == 0)
            # A reservation may time out.
            assert (uetr in positions) == bool(is_payable) or (uetr in answers and is_payable)
        assert network.read_credit("1-5") == sum(exchange.reports[uetr][0] for uetr in positions)
        assert exchange.interruption_count > 0
        print(f"payment_count={len(exchange.reports)} credit_count={len(credits)}")
