"""What keeps a hub's stream of events complete and readable."""

import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from hub import Hub, run_gateway
from iso_messages import create_uetr, format_pacs_008
from local_cluster import TEST_TIMEOUT_S, run_cluster, wait_until
from test_encryption_keys import wait_for_directories

JAVA_PARSER = """
public class Parser {
    public static void main(String[] arguments) throws Exception {
        var builder = javax.xml.parsers.DocumentBuilderFactory.newInstance().newDocumentBuilder();
        var text = builder.parse(System.in).getDocumentElement().getTextContent();
        System.out.print(text.chars().filter(character -> character == '&').count());
    }
}
"""


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), has_gateways=True) as cluster:
        yield cluster


def test_a_stream_is_not_buffered_and_its_connection_is_probed(network):
    hub = Hub(network.gateway_urls[1])
    port = int(hub.address.rpartition(":")[2])
    with hub.send_call("/events") as response:
        assert response.headers["X-Accel-Buffering"] == "no"

        def has_keepalive_timer():
            rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
            return any(row[1].endswith(f":{port:04X}") and row[5][:2] == "02" for row in rows)

        wait_until(has_keepalive_timer)


def test_java_parses_an_event_of_110_000_ampersands(network, tmp_path):
    arguments = ["--from", "0-1", "--to", "2-1", "--amount", 1, "--remittance", "&" * 110_000]
    network.run_command("transfer", *arguments)
    with Hub(network.gateway_urls[2]).send_call("/events") as response:
        line = next(line for line in response if b'type="payment"' in line)
    (tmp_path / "Parser.java").write_text(JAVA_PARSER)
    # These are the defaults since JDK 24.
    limits = [f"-Djdk.xml.{name}EntitySizeLimit=100000" for name in ("maxGeneral", "total")]
    command = ["java", *limits, tmp_path / "Parser.java"]
    event = line.removeprefix(b"data: ")
    assert subprocess.check_output(command, input=event, timeout=TEST_TIMEOUT_S) == b"110000"


@pytest.mark.parametrize(("number", "cause"), [(1, "mode 640"), (2, "lacks the key")])
def test_an_event_waits_for_the_published_reading_key(network, tmp_path, number, cause):
    home, copy = network.directory / "bank-1", tmp_path / "reading.key"
    shutil.copy(home / "reading.key", copy)
    with run_gateway(network, "--without-tls", "--reading-key", copy, bank=1) as url:
        hub = Hub(url)
        command = [os.environ["WULAN_BINARY"], "keygen", "--reading-key", home / "reading.key"]
        subprocess.run(command, check=True)
        if number == 1:
            shutil.copy(home / "reading.key", copy)
            copy.chmod(0o640)
        network.run_command("admin", "publish-keys", key_path=home / "admin.key")
        with run_gateway(network) as payer_url:
            assert Hub(payer_url).read_statuses(format_pacs_008((number, "1"))) == ["ACSC"]
        with pytest.raises((ConnectionError, StopIteration)):
            hub.find_event("payment", create_uetr(number))
        with hub.send_call("/health") as response:
            assert (response.status, cause in response.read().decode()) == (503, True)
        shutil.copy(home / "reading.key", copy)
        assert hub.find_event("payment", create_uetr(number)).get("content") == "message"


def test_health_fails_once_a_missing_key_is_published(network, tmp_path):
    """A client's cached directory lasts a minute, and the gateway's settings 3 s."""
    home, copy = network.directory / "bank-3", tmp_path / "reading.key"
    shutil.copy(home / "reading.key", copy)
    with run_gateway(network, "--without-tls", "--reading-key", copy, bank=3) as url:
        network.run_command("keygen", "--reading-key", home / "reading.key")
        network.run_command("admin", "publish-keys", key_path=home / "admin.key")
        wait_for_directories(network)
        # Each call after this pause needs new settings, so the count does not depend on speed.
        for _ in range(5):
            with Hub(url).send_call("/health") as response:
                if "has published" in response.read().decode():
                    return
            time.sleep(3)
    pytest.fail("/health has not noticed the published key")
