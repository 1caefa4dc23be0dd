"""A hub's authority ends with its certificate, also on open connections and in resumed sessions."""

import contextlib
import datetime
import http.client
import itertools
import re
import signal
import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from hub import Hub, run_gateway_process
from identities import write_identity
from iso_messages import create_uetr, format_pacs_008
from local_cluster import TEST_TIMEOUT_S, run_cluster, wait_until

CALL = b"GET /openapi.yaml HTTP/1.1\r\nHost: wulan\r\nConnection: close\r\n\r\n"


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), has_gateways=True) as cluster:
        yield cluster


@contextlib.contextmanager
def run_tls_gateway(network, directory, *identities):
    """Yield the port and the process of a gateway whose authorities are `identities`."""
    server, authorities = write_identity(directory / "server.pem"), directory / "authorities.pem"
    authorities.write_text("".join(path.read_text() for path in identities))
    options = ["--tls-certificate", server, "--tls-key", server, "--client-ca", authorities]
    with run_gateway_process(network, *options, "--client-name", "hub.bank.example") as (
        url,
        process,
    ):
        yield int(url.rsplit(":", 1)[1]), process


def create_context(identity):
    context = ssl.create_default_context(cafile=identity.with_name("server.pem"))
    context.load_cert_chain(identity)
    return context


def open_stream(port, identity):
    context = create_context(identity)
    connection = http.client.HTTPSConnection(
        "127.0.0.1", port, timeout=TEST_TIMEOUT_S, context=context
    )
    connection.request("GET", "/events", headers={"Connection": "close"})
    return connection.getresponse()


def has_ended(stream):
    """Wait for the next line, which a live stream has every 5 s."""
    try:
        return not stream.readline()
    except (OSError, http.client.HTTPException):
        return True


def test_a_stream_ends_with_its_authority_and_others_go_on(network, tmp_path):
    old, new = (write_identity(tmp_path / f"{name}.pem") for name in ("old", "new"))
    with run_tls_gateway(network, tmp_path, old, new) as (port, gateway):
        old_stream, new_stream = open_stream(port, old), open_stream(port, new)
        assert (old_stream.status, new_stream.status) == (200, 200)
        (tmp_path / "authorities.pem").write_text(new.read_text())
        gateway.send_signal(signal.SIGHUP)
        wait_until(lambda: has_ended(old_stream))
        network.run_command(
            *("transfer", "--from", "1-1", "--to", "0-1", "--amount", 1, "--remittance", "later"),
            key_path=network.directory / "bank-1/terminal.key",
        )
        assert any(b"later" in line for line in new_stream)
        new_stream.close()


def test_only_a_certificate_with_the_hubs_name_can_call(network, tmp_path):
    authority = write_identity(tmp_path / "authority.pem")
    with run_tls_gateway(network, tmp_path, authority) as (port, _):
        with open_stream(port, write_identity(tmp_path / "hub.pem", authority)) as stream:
            assert stream.status == 200
        for name in ("mail.bank.example", "*.bank.example"):
            identity = write_identity(tmp_path / "other.pem", authority, dns_name=name)
            with pytest.raises(OSError):
                open_stream(port, identity)


def test_an_emptied_file_revokes_the_only_authority(network, tmp_path):
    identity = write_identity(tmp_path / "hub.pem")
    with run_tls_gateway(network, tmp_path, identity) as (port, gateway):
        stream = open_stream(port, identity)
        assert stream.status == 200
        (tmp_path / "authorities.pem").write_text("")
        gateway.send_signal(signal.SIGHUP)
        wait_until(lambda: has_ended(stream))
        with pytest.raises((OSError, http.client.HTTPException)):
            open_stream(port, identity)
        assert gateway.poll() is None


def test_a_stream_ends_when_its_certificate_expires(network, tmp_path):
    path = write_identity(tmp_path / "hub.pem")
    with run_tls_gateway(network, tmp_path, path) as (port, _):
        streams = []

        def open_expiring_stream():
            """On a loaded machine, the certificate can expire before the response."""
            with contextlib.suppress(OSError, http.client.HTTPException):
                identity = write_identity(
                    tmp_path / "short.pem", issuer_path=path, validity=datetime.timedelta(seconds=4)
                )
                streams.append(open_stream(port, identity))
            return bool(streams)

        wait_until(open_expiring_stream)
        assert streams[0].status == 200
        wait_until(lambda: has_ended(streams[0]))


def test_a_session_is_not_resumed(network, tmp_path):
    identity, session = write_identity(tmp_path / "hub.pem"), None
    with run_tls_gateway(network, tmp_path, identity) as (port, _):
        context = create_context(identity)
        for _ in range(2):
            plain = socket.create_connection(("127.0.0.1", port), TEST_TIMEOUT_S)
            with context.wrap_socket(plain, server_hostname="127.0.0.1", session=session) as tls:
                tls.sendall(CALL)
                assert tls.recv(12) == b"HTTP/1.1 200"
                assert not tls.session_reused
                session = tls.session


def test_a_hangup_does_not_end_a_gateway_without_tls(network):
    with run_gateway_process(network) as (address, gateway):
        gateway.send_signal(signal.SIGHUP)
        assert Hub(f"http:{address}").read_statuses(format_pacs_008((2712, "1"))) == ["ACSC"]


def run_curl(*arguments):
    command = ["curl", "--silent", "--show-error", "--write-out", "%{http_version}", *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def test_http2_calls_share_a_connection_and_get_their_answers_at_a_stop(network, tmp_path):
    identity, paths = write_identity(tmp_path / "hub.pem"), []
    for number in range(900, 920):
        paths.append(tmp_path / f"{number}.xml")
        paths[-1].write_text(format_pacs_008((number, "1")))
    with ThreadPoolExecutor() as executor, run_tls_gateway(network, tmp_path, identity) as started:
        port, gateway = started
        options = ["--cacert", tmp_path / "server.pem", "--cert", identity]
        assert run_curl(*options, f"https://127.0.0.1:{port}/health").endswith("2")
        options += ["--write-out", "connections=%{num_connects}\n"]
        calls = [
            ["--next", *options, "--data-binary", f"@{path}", f"https://127.0.0.1:{port}/messages"]
            for path in paths
        ]

        def count_pending():
            metrics = run_curl(*options, f"https://127.0.0.1:{port}/metrics")
            return int(re.search(r"pending_transactions (\d+)", metrics)[1])

        with network.pause_replicas(2, 3):
            output = executor.submit(run_curl, "--parallel", *[*itertools.chain(*calls)][1:])
            wait_until(lambda: count_pending() == len(paths))
            gateway.terminate()
        assert output.result().count("<TxSts>ACSC<") == len(paths)
        assert output.result().count("connections=1") == 1
        gateway.wait(TEST_TIMEOUT_S)


def test_http2_without_tls_streams_events_and_checks_the_host(network):
    url, option = network.gateway_urls[1], "--http2-prior-knowledge"
    assert run_curl(option, f"{url}/openapi.yaml").endswith("\n2")
    assert "forbidden" in run_curl(option, "--header", "Host: bank.example", f"{url}/health")
    assert Hub(network.gateway_urls[0]).read_statuses(format_pacs_008((930, "1"))) == ["ACSC"]
    with subprocess.Popen(["curl", "-sN", option, f"{url}/events"], stdout=subprocess.PIPE) as curl:
        try:
            assert any(create_uetr(930).encode() in line for line in curl.stdout)
        finally:
            curl.terminate()
