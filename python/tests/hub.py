"""A bank's payment hub, as a client of its gateway."""

import contextlib
import http.client
import os
import socket
import ssl
import subprocess
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

from iso_messages import BICS, CREATION_TIME, create_uetr, format_agent
from local_cluster import TEST_TIMEOUT_S, LocalCluster, create_cluster, run_cluster, wait_until


class Hub:
    def __init__(self, url: str, context: ssl.SSLContext | None = None) -> None:
        self.address, self.context = url.split("//")[1], context

    def send_call(self, path: str, body: str | bytes | None = None, **headers: str):
        options = {"context": self.context} if self.context else {}
        create = http.client.HTTPSConnection if self.context else http.client.HTTPConnection
        connection = create(self.address, timeout=TEST_TIMEOUT_S, **options)
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        body = body.encode() if isinstance(body, str) else body
        # The response then owns the socket.
        headers["Connection"] = "close"
        connection.request("GET" if body is None else "POST", path, body, headers)
        return connection.getresponse()

    def post_message(self, message: str) -> list[ElementTree.Element]:
        """Return the `TxInfAndSts` of each transaction."""
        with self.send_call("/messages", message) as response:
            text = response.read()
            assert response.status == 200, text
        return ElementTree.fromstring(text).findall(".//{*}TxInfAndSts")

    def read_statuses(self, message: str) -> list[str]:
        """Return each status, with its reason if it has one."""
        return [
            " ".join(item.text for item in own.iter() if item.tag.endswith(("}TxSts", "}Cd")))
            for own in self.post_message(message)
        ]

    def stream_events(self, query: str = "", **headers: str) -> Iterator[ElementTree.Element]:
        """Yield the `Event` of each whole event. Its attribute `id` is the cursor."""
        with self.send_call(f"/events{query}", **headers) as response:
            if response.status != 200:
                raise ConnectionError(response.read())
            fields = {}
            for line in map(bytes.decode, response):
                name, _, fields[name] = line.rstrip("\n").partition(": ")
                if line == "\n" and "data" in fields:
                    event = ElementTree.fromstring(fields.pop("data"))
                    assert event.get("type") == fields["event"]
                    event.set("id", fields["id"])
                    yield event

    def find_event(self, event_type: str, text: str) -> ElementTree.Element:
        """Wait for the first event of that type that contains `text`."""
        events = (own for own in self.stream_events() if own.get("type") == event_type)
        return next(own for own in events if text in ElementTree.tostring(own, "unicode"))


def read_final_statuses(hub, message):
    """Deliver `message` again while a search lags."""
    statuses = []

    def deliver_message():
        statuses[:] = hub.read_statuses(message)
        return not {"PDNG NOOR", "PDNG NARR"} & set(statuses)

    wait_until(deliver_message)
    return statuses


def prune_history(network: LocalCluster, directory: Path, hub: Hub, position: str) -> None:
    """Shorten the retention, and wait until the row of `hub` at `position` is pruned."""
    options = ["--duration-s", 2, "--waive-archives", "--max-segment-duration-s", 1]
    network.submit_proposal(directory, "retention", *options)

    def is_pruned() -> bool:
        network.read_credit("0-1")
        with hub.send_call(f"/events?after={int(position.split(':')[0]) - 1}:0") as response:
            return response.status == 410

    wait_until(is_pruned)


def format_followup(definition: str, number: int, elements: str = "", payer: int | None = None):
    """Return a pacs.028, pacs.002, camt.056 or camt.029 about the payment `number`."""
    original = f"<OrgnlUETR>{create_uetr(number)}</OrgnlUETR>{elements}"
    if payer is not None:
        original += f"<OrgnlTxRef>{format_agent('DbtrAgt', payer)}</OrgnlTxRef>"
    header = f"<GrpHdr><MsgId>F{number}</MsgId><CreDtTm>{CREATION_TIME}</CreDtTm></GrpHdr>"
    assignment = f"<Assgnmt><Id>F{number}</Id><CreDtTm>{CREATION_TIME}</CreDtTm></Assgnmt>"
    root_name, content = {
        "pacs.028.001.03": ("FIToFIPmtStsReq", f"{header}<TxInf>{original}</TxInf>"),
        "pacs.002.001.10": ("FIToFIPmtStsRpt", f"{header}<TxInfAndSts>{original}</TxInfAndSts>"),
        "camt.056.001.08": (
            "FIToFIPmtCxlReq",
            f"{assignment}<Undrlyg><TxInf>{original}</TxInf></Undrlyg>",
        ),
        "camt.029.001.09": (
            "RsltnOfInvstgtn",
            f"{assignment}<Sts><Conf>RJCR</Conf></Sts>"
            f"<CxlDtls><TxInfAndSts>{original}</TxInfAndSts></CxlDtls>",
        ),
    }[definition]
    namespace = f"urn:iso:std:iso:20022:tech:xsd:{definition}"
    return f'<Document xmlns="{namespace}"><{root_name}>{content}</{root_name}></Document>'


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


def start_gateway(
    network: LocalCluster, key_path: Path, port: int, *options: object
) -> subprocess.Popen:
    command = ["gateway", "--listen", f"127.0.0.1:{port}", *(options or ["--without-tls"])]
    command += ["--genesis", network.genesis_path, "--key", key_path]
    return subprocess.Popen([os.environ["WULAN_BINARY"], *map(str, command)])


@contextlib.contextmanager
def run_gateway_process(
    network: LocalCluster, *options: object, bank: int = 0
) -> Iterator[tuple[str, subprocess.Popen]]:
    """Yield the URL and the process of a further gateway, and check that it stops cleanly."""
    port, key_path = find_free_port(), network.directory / f"bank-{bank}/terminal.key"

    def is_listening() -> bool:
        assert process.poll() is None
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    with start_gateway(network, key_path, port, *options) as process:
        try:
            wait_until(is_listening)
            yield f"//127.0.0.1:{port}", process
        finally:
            process.terminate()
    assert process.returncode == 0


@contextlib.contextmanager
def run_gateway(network: LocalCluster, *options: object, bank: int = 0) -> Iterator[str]:
    with run_gateway_process(network, *options, bank=bank) as (url, _):
        yield url


@contextlib.contextmanager
def run_hub_cluster(
    directory: Path, instant_lifetime_s: int, **parameters: object
) -> Iterator[LocalCluster]:
    """Yield a cluster with gateways, in which bank 2 accepts its credits first."""
    limits = {"window_us": instant_lifetime_s * 10**6, "capacity": 1_000}
    currency = {"code": "EUR", "exponent": 2}
    create_cluster(directory, currency=currency, instant_references=limits, **parameters)
    with run_cluster(directory, has_gateways=True) as cluster:
        admin_path = directory / "bank-2/admin.key"
        cluster.run_command("admin", "require-acceptance", "--within", 120, key_path=admin_path)
        agents = [text for bank, bic in enumerate(BICS) for text in ("--set", f"{bic}={bank}-5")]
        cluster.submit_proposal(directory, "agents", *agents)
        yield cluster
