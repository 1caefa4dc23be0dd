"""One run of real replica processes under faults, shared by all tests."""

import json
import os
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

from .promises import AuditResults
from .record import Record, load_record

PACKAGE_DIRECTORY = Path(__file__).parent
LIARS = frozenset({2})
# A short validity window makes ids expire, and leave the duplicate table, within the run.
PARAMETERS = {
    "validity_before_us": 2_000_000,
    "validity_after_us": 8_000_000,
    "duplicate_grace_us": 2_000_000,
}


@dataclass(frozen=True)
class Lab:
    """A running `wulan lab run` of faults.toml."""

    binary: str
    directory: Path
    process: subprocess.Popen[bytes]

    def get_log_directory(self) -> Path:
        return self.directory / "history" / "host-0"

    def get_genesis_path(self) -> Path:
        return self.get_log_directory() / "genesis.json"


@dataclass(frozen=True)
class Run:
    record: Record
    audits: AuditResults


def audit_replicas(lab: Lab) -> AuditResults:
    audits = {}
    for config in lab.directory.glob("data/*/*/config.toml"):
        command = [lab.binary, "audit", "--json", "--home", str(config.parent)]
        output = subprocess.run(command, stdout=subprocess.PIPE, timeout=120).stdout
        audits[config.parent.name] = json.loads(output)
    return audits


@pytest.fixture(scope="package")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    binary = os.environ.get("WULAN_BINARY") or pytest.fail("WULAN_BINARY must name `wulan`")
    directory = tmp_path_factory.mktemp("outside")
    command = [binary, "lab", "run", str(PACKAGE_DIRECTORY / "faults.toml"), "--policy=rotate"]
    command += [f"--output-directory={directory}", f"--data-directory={directory}/data"]
    command += [f"--set=parameters.{name}={value}" for name, value in PARAMETERS.items()]
    environment = os.environ | {"WULAN_LOG": "debug"}
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, env=environment) as process:
        yield Lab(binary, directory, process)
        process.terminate()


@pytest.fixture(scope="package")
def run(lab: Lab) -> Run:
    command = [sys.executable, "-m", "outside", "record", "--duration=30"]
    command += [f"--genesis={lab.get_genesis_path()}", f"--output-directory={lab.directory}"]
    subprocess.run(command, cwd=PACKAGE_DIRECTORY.parent, check=True, timeout=300)
    assert lab.process.poll() is None, f"the lab exited early with code {lab.process.returncode}"
    return Run(load_record(lab.directory), audit_replicas(lab))
