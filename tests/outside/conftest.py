"""One run of real replica processes under faults, shared by all tests."""

import json
import os
import subprocess
import sys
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
class Run:
    record: Record
    audits: AuditResults


def audit_replicas(binary: str, data_directory: Path) -> AuditResults:
    audits = {}
    for config in data_directory.glob("*/*/config.toml"):
        command = [binary, "audit", "--json", "--home", str(config.parent)]
        output = subprocess.run(command, stdout=subprocess.PIPE, timeout=120).stdout
        audits[config.parent.name] = json.loads(output)
    return audits


@pytest.fixture(scope="session")
def run(tmp_path_factory: pytest.TempPathFactory) -> Run:
    binary = os.environ.get("WULAN_BINARY") or pytest.fail("WULAN_BINARY must name `wulan`")
    directory = tmp_path_factory.mktemp("outside")
    lab_command = [binary, "lab", "run", str(PACKAGE_DIRECTORY / "faults.toml"), "--policy=rotate"]
    lab_command += [f"--output-directory={directory}", f"--data-directory={directory}/data"]
    lab_command += [f"--set=parameters.{name}={value}" for name, value in PARAMETERS.items()]
    client_command = [sys.executable, "-m", "outside", "record", "--duration=24"]
    client_command += [f"--genesis={directory}/history/host-0/genesis.json"]
    client_command += [f"--output-directory={directory}"]
    with subprocess.Popen(lab_command, stdout=subprocess.DEVNULL) as lab:
        try:
            subprocess.run(client_command, cwd=PACKAGE_DIRECTORY.parent, check=True, timeout=300)
            audits = audit_replicas(binary, directory / "data")
            assert lab.poll() is None, f"the lab exited early with code {lab.returncode}"
        finally:
            lab.terminate()
    return Run(load_record(directory), audits)
