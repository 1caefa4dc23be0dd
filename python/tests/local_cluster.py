"""Runs `wulan testnet` for tests and measurements."""

import contextlib
import itertools
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import wulan

INITIAL_BALANCE = 100_000_000
TEST_TIMEOUT_S = 120
# With the default, replicas would stop repairing once the machine has less than 8 GiB free.
RESERVE_OPTION = f"--reserve-bytes={128 << 20}"
MODULE = os.environ.get("SOFTHSM2_MODULE", "/usr/lib/softhsm/libsofthsm2.so")
PIN = "user-pin-7391"
TOKEN_OPTIONS = ["--pkcs11-module", MODULE, "--pkcs11-token", "bank", "--pkcs11-label"]
# Each worker of pytest has its own ports, below those that `testnet` selects at random.
CLUSTER_PORT_COUNT = 16
WORKER_INDEX = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
WORKER_COUNT = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
BASE_PORTS = itertools.cycle(range(7_400, 9_448, CLUSTER_PORT_COUNT)[WORKER_INDEX::WORKER_COUNT])


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TEST_TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, "timeout"
        time.sleep(0.01)


def is_port_free(port: int) -> bool:
    with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", port))
        socket.create_server(("127.0.0.1", port)).close()
        return True
    return False


def are_cluster_ports_free(base_port: int) -> bool:
    return all(map(is_port_free, range(base_port, base_port + CLUSTER_PORT_COUNT)))


def is_process_stopped(process_id: int) -> bool:
    return "State:\tT" in Path(f"/proc/{process_id}/status").read_text()


class LocalCluster:
    """Four replicas on loopback."""

    def __init__(self, directory: Path, description: dict) -> None:
        self.directory = directory
        self.api_addresses: list[str] = description["api_addresses"]
        self.process_ids: list[int] = description["process_ids"]
        self.gateway_urls: list[str] = description["gateways"]
        self.gateway_process_ids: list[int] = description["gateway_process_ids"]
        self.genesis_path = directory / "genesis.json"
        self.key_path = directory / "bank-0/terminal.key"
        self.cluster = wulan.read_cluster(self.genesis_path)

    def create_client(self, bank: int = 0, **options) -> wulan.Client:
        key = wulan.read_key(self.directory / f"bank-{bank}/terminal.key")
        return wulan.Client(self.cluster, key, **options)

    def create_command(self, *arguments: object, key_path: Path | None = None) -> list[str]:
        """Return a terminal's command that by default uses bank 0's key."""
        options = ["--json", "--genesis", self.genesis_path, "--key", key_path or self.key_path]
        return [os.environ["WULAN_BINARY"], *map(str, [*arguments, *options])]

    def run_command(self, *arguments: object, key_path: Path | None = None, exit_code=0) -> dict:
        """Run a terminal's command, and return its JSON result."""
        environment = {"WULAN_GENESIS": self.genesis_path, "WULAN_KEY": key_path or self.key_path}
        process = subprocess.run(
            [os.environ["WULAN_BINARY"], "--json", *map(str, arguments)],
            env=os.environ | environment,
            stdout=subprocess.PIPE,
            check=False,
        )
        assert process.returncode == exit_code, process.stdout
        return json.loads(process.stdout)

    def create_approved_proposal(self, directory: Path, *arguments: object) -> list[Path]:
        """Return the files of a proposal and of the approvals of banks 0 to 2."""
        proposal, *approvals = paths = [directory / f"{index}.json" for index in range(4)]
        self.run_command("admin", "propose", *arguments, "--output", proposal)
        for bank, approval in enumerate(approvals):
            key_path = self.directory / f"bank-{bank}/admin.key"
            self.run_command("admin", "approve", proposal, "--output", approval, key_path=key_path)
        return paths

    def submit_proposal(self, directory: Path, *arguments: object) -> None:
        paths = self.create_approved_proposal(directory, *arguments)
        self.run_command("admin", "submit", *paths, key_path=self.directory / "bank-0/admin.key")

    def enrol_token_key(self, bank: int, path: Path) -> Path:
        """Generate a terminal key in the token of the fixture `token_directory`, and enrol it."""
        self.run_command("keygen", "--terminal", path, *TOKEN_OPTIONS, path.stem)
        request = self.run_command("admin", "request-enrolment", "--bank", bank, key_path=path)
        admin_path = self.directory / f"bank-{bank}/admin.key"
        self.run_command("admin", "enrol", request["enrolment"], key_path=admin_path)
        for name in ("reading.key", "tag.key"):
            shutil.copy(admin_path.with_name(name), path.parent)
        return path

    def read_credit(self, account: str) -> int:
        """Return the change of the account's balance since the genesis."""
        result = self.create_client(int(account.split("-")[0])).read_balance(account)
        return result.receipt.balance - INITIAL_BALANCE

    @contextlib.contextmanager
    def pause_replicas(self, *indexes: int) -> Iterator[None]:
        for index in indexes:
            os.kill(self.process_ids[index], signal.SIGSTOP)
        try:
            # The other threads run on until the one that receives the signal is scheduled.
            wait_until(lambda: all(is_process_stopped(self.process_ids[i]) for i in indexes))
            yield
        finally:
            for index in indexes:
                os.kill(self.process_ids[index], signal.SIGCONT)


@contextlib.contextmanager
def run_cluster(directory: Path, has_gateways: bool = False) -> Iterator[LocalCluster]:
    """Create or reopen a cluster, and yield it once it is ready."""
    command = [os.environ["WULAN_BINARY"], "testnet", "--json", "--directory", directory]
    command.append(RESERVE_OPTION)
    if not has_gateways:
        command += ["--without-currency", "--without-gateways"]
    if "PYTEST_XDIST_WORKER" in os.environ and not (directory / "genesis.json").exists():
        command += ["--base-port", str(next(filter(are_cluster_ports_free, BASE_PORTS)))]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            description = json.loads(process.stdout.readline())
            assert "error" not in description, description["error"]
            yield LocalCluster(directory, description)
        finally:
            process.terminate()


def create_cluster(directory: Path, is_encrypted: bool = True, **parameters: object) -> None:
    """Create a stopped cluster without history, whose genesis has `parameters`."""
    with run_cluster(directory) as cluster:
        genesis = json.loads(cluster.genesis_path.read_text())
    genesis["parameters"].update(parameters)
    if not is_encrypted:
        for member in genesis["members"]:
            del member["encryption_keys"]
    for path in directory.glob("**/genesis.json"):
        path.write_text(json.dumps(genesis))
    for data_directory in directory.glob("bank-*/data"):
        shutil.rmtree(data_directory)
        data_directory.mkdir()
