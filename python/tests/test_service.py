"""A replica as a service: its start, its stop, its logs, and callers that are slow."""

import contextlib
import http.client
import json
import os
import re
import signal
import socket
import subprocess

import http_terminal
import pytest
from local_cluster import TEST_TIMEOUT_S, wait_until


def start_call(address, path, body=None):
    connection = http.client.HTTPConnection(address, timeout=TEST_TIMEOUT_S)
    connection.request("POST" if body else "GET", path, body and json.dumps(body))
    return connection


class Replica:
    """Bank 0's replica, which the test starts in place of the testnet."""

    def __init__(self, network, log_path):
        self.home, self.log_path, self.process = network.directory / "bank-0", log_path, None
        config = (self.home / "config.toml").read_text()
        self.operator_address = re.search('operator_listen_address = "(.*)"', config)[1]
        self.api_address = network.api_addresses[0]
        self.signer = http_terminal.Signer(network.cluster.id, network.key_path)

    def start_process(self, should_wait=True, **environment):
        command = [os.environ["WULAN_BINARY"], "start", "--home", self.home]
        with self.log_path.open("w") as log:
            self.process = subprocess.Popen(command, stderr=log, env=os.environ | environment)
        wait_until(
            lambda: not should_wait or self.process.poll() or self.fetch_page("/ready") == "ready\n"
        )

    def fetch_page(self, path):
        with contextlib.suppress(ConnectionError):
            call = start_call(self.operator_address, path)
            return call.getresponse().read().decode()
        return ""

    def start_call(self, path, body):
        return start_call(self.api_address, f"{path}?timeout_ms=60000", body)

    def wait_for_pending_requests(self, count):
        wait_until(lambda: json.loads(self.fetch_page("/status"))["pending_request_count"] == count)


@pytest.fixture(scope="module", autouse=True)
def stop_first_replica(network):
    os.kill(network.process_ids[0], signal.SIGTERM)
    wait_until(lambda: not os.path.exists(f"/proc/{network.process_ids[0]}"))


@pytest.fixture
def replica(network, tmp_path):
    replica = Replica(network, tmp_path / "log")
    yield replica
    replica.process.kill()
    replica.process.wait()


@pytest.mark.parametrize("has_quorum", [True, False])
def test_a_stop_answers_the_submitted_calls(network, replica, has_quorum):
    replica.start_process()
    with contextlib.ExitStack() as pause:
        pause.enter_context(network.pause_replicas(1, 2))
        body = {"request": replica.signer.sign_transfer("0-1", "1-1", 1)}
        call = replica.start_call("/v1/requests", body)
        replica.wait_for_pending_requests(1)
        replica.process.terminate()
        wait_until(lambda: "(stopping)" in replica.fetch_page("/ready"))
        if has_quorum:
            pause.close()
        response = call.getresponse()
    assert response.will_close
    assert json.load(response)["status"] == ("settled" if has_quorum else "unknown")
    assert replica.process.wait(TEST_TIMEOUT_S) == 0


def test_a_start_that_blocks_on_its_first_read_is_live_and_stops_cleanly(replica):
    path = replica.home / "data/key-changes.json"
    path.unlink(missing_ok=True)
    os.mkfifo(path)
    try:
        replica.start_process(should_wait=False)
        with path.open("w"):
            assert replica.fetch_page("/live") == "live\n"
            assert replica.fetch_page("/ready") == "opening the data directory\n"
            assert "wulan_ready 0" in replica.fetch_page("/metrics")
            replica.process.terminate()
            assert replica.process.wait(TEST_TIMEOUT_S) == 0
    finally:
        path.unlink()


@pytest.mark.parametrize("value", ["warning", "off", "wulan_network=debug"])
def test_no_log_filter_hides_the_reason_for_an_exit(replica, value):
    path = replica.home / "config.toml"
    config = path.read_text()
    path.write_text('trace_file = "/dev/full"\n' + config)
    try:
        replica.start_process(WULAN_LOG=value)
        requests = [replica.signer.sign_transfer("0-1", "1-1", 1) for _ in range(1_000)]
        # A request of an earlier test may have ended it already.
        with contextlib.suppress(ConnectionError):
            _call = replica.start_call("/v1/requests/batch", {"requests": requests})
        assert replica.process.wait(TEST_TIMEOUT_S) == 1
    finally:
        path.write_text(config)
    log = replica.log_path.read_text()
    assert "stopping: a write to trace_file failed" in log
    assert ("ignoring WULAN_LOG" in log) == (value == "warning")


def test_the_service_manager_hears_of_every_phase_on_an_abstract_socket(replica):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(f"\0wulan-test-{os.getpid()}")
        manager.settimeout(TEST_TIMEOUT_S)

        def wait_for_message(prefix):
            wait_until(lambda: manager.recv(4_096).startswith(prefix))

        replica.start_process(
            False, NOTIFY_SOCKET=f"@wulan-test-{os.getpid()}", WATCHDOG_USEC="400000"
        )
        wait_for_message(b"READY=1")
        wait_for_message(b"WATCHDOG=1")
        replica.process.send_signal(signal.SIGHUP)
        wait_for_message(b"RELOADING=1\nMONOTONIC_USEC=")
        wait_for_message(b"READY=1")
        replica.process.terminate()
        wait_for_message(b"STOPPING=1")


def test_a_listener_that_the_advertised_address_misses_is_named(replica):
    path = replica.home / "config.toml"
    config = path.read_text()
    path.write_text(
        config.replace('client_listen_address = "127.0.0.1', 'client_listen_address = "[::1]')
    )
    try:
        replica.start_process()
    finally:
        path.write_text(config)
    wait_until(
        lambda: re.search(r"WARN.*client_listen_address is \[::1\]", replica.log_path.read_text())
    )
    assert "peer_listen_address" not in replica.log_path.read_text()


def test_slow_uploads_yield_their_memory(replica):
    replica.start_process()
    host, port = replica.api_address.split(":")
    requests = [replica.signer.sign_transfer("0-3", "1-3", 1) for _ in range(2_000)]
    with contextlib.ExitStack() as sockets:
        uploads = [sockets.enter_context(socket.create_connection((host, port))) for _ in range(32)]
        for upload in uploads:
            upload.sendall(b"POST /v1/requests HTTP/1.1\r\ncontent-length: %d\r\n\r\n" % 2**23)
            upload.sendall(bytes(2**23 - 1))
        single = replica.start_call("/v1/requests", {"request": requests[0]})
        assert single.getresponse().status == 200
        statuses = []
        while 200 not in statuses:
            statuses.append(
                replica.start_call("/v1/requests/batch", {"requests": requests})
                .getresponse()
                .status
            )
        # An upload that reached its own timeout would get status 408.
        assert uploads[0].recv(100) == b""
    metric = f'wulan_refusals_total{{reason="http_overload"}} {statuses.count(503)}\n'
    assert metric in replica.fetch_page("/metrics")


def test_init_accepts_both_families_for_a_name_with_an_ipv6_address(tmp_path):
    (tmp_path / "hosts").write_text("::1 bank.test\n")
    script = """
        mount --bind hosts /etc/hosts
        for bank in 0 1 2 3; do
          "$0" keygen --home "bank-$bank" --bank-keys "keys-$bank" --name "bank-$bank" \\
            --peer-address "bank.test:74${bank}0" --client-address "bank.test:74${bank}1"
        done
        "$0" genesis --name example --output genesis.json bank-*/member.json
        "$0" init --home bank-0 --genesis genesis.json --without-marker
    """
    command = ["unshare", "--map-root-user", "--mount", "sh", "-ec", script]
    subprocess.run([*command, os.environ["WULAN_BINARY"]], cwd=tmp_path, check=True)
    config = (tmp_path / "bank-0/config.toml").read_text()
    assert re.findall(r'(?m)^(\w+)_listen_address = "\[::\]', config) == ["peer", "client"]
