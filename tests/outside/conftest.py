"""One run of real replica processes under faults, shared by all tests."""

import asyncio
import os
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

from .conditions import Conditions, Fault
from .history import History
from .lab import Lab, start_lab, wait_for_genesis
from .record import Record, load_record, save_record
from .tampering import TamperedRun
from .traffic import STAGE_TIMEOUT_S, KeyReplacement, Schedule, record_traffic

PACKAGE_DIRECTORY = Path(__file__).parent
BYZANTINE_MEMBERS = frozenset({2})
SCHEDULE = Schedule(30, KeyReplacement(bank=3, time_s=16, includes_replica_keys=False), rate=20)
ROUND_US = 20_000
# A short validity window makes ids expire, and leave the duplicate table, within the run.
PARAMETERS = {
    "validity_before_us": 2_000_000,
    "validity_after_us": 8_000_000,
    "duplicate_grace_us": 2_000_000,
    "currency": '{code="EUR",exponent=2}',
}


@dataclass(frozen=True)
class Run:
    record: Record
    conditions: Conditions


@pytest.fixture(scope="package")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    binary = os.environ.get("WULAN_BINARY") or pytest.fail("WULAN_BINARY must name `wulan`")
    arguments = [str(PACKAGE_DIRECTORY / "faults.toml"), "--policy=rotate"]
    arguments.append(f"--set=storage.reserve_bytes={128 << 20}")
    arguments += [f"--set=parameters.{name}={value}" for name, value in PARAMETERS.items()]
    environment = os.environ | {"WULAN_LOG": "debug"}
    with start_lab(binary, tmp_path_factory.mktemp("outside"), arguments, environment) as lab:
        yield lab


@pytest.fixture(scope="package")
def run(lab: Lab) -> Run:
    genesis = wait_for_genesis(lab.get_genesis_path(), time.time() + STAGE_TIMEOUT_S)
    record = asyncio.run(record_traffic(genesis, SCHEDULE))
    save_record(record, lab.directory)
    assert lab.process.poll() is None, f"the lab exited early with code {lab.process.returncode}"
    # The lab reports the times of its faults only when it ends.
    faults = tuple(Fault("wrong_replies", member, 0, 0) for member in BYZANTINE_MEMBERS)
    return Run(load_record(lab.directory), Conditions(lab.audit_replicas(), faults, ROUND_US))


@pytest.fixture(scope="package")
def history(run: Run) -> History:
    return History(run.record, run.conditions)


@pytest.fixture
def tampered(run: Run, history: History) -> TamperedRun:
    return TamperedRun(run.record, history)
