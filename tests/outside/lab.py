"""Starts `wulan lab run`, and reads the files that it writes."""

import json
import subprocess
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from .conditions import AuditResults, Conditions, JsonObject, parse_conditions
from .genesis import Genesis


@dataclass(frozen=True)
class Lab:
    """A `wulan lab run` on this machine."""

    binary: str
    directory: Path
    process: subprocess.Popen[bytes]

    def get_log_directory(self) -> Path:
        return self.directory / "history" / "host-0"

    def get_genesis_path(self) -> Path:
        return self.get_log_directory() / "genesis.json"

    def audit_replica(self, home: Path) -> JsonObject:
        command = [self.binary, "audit", "--json", "--home", str(home)]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, timeout=600).stdout)

    def audit_replicas(self) -> AuditResults:
        homes = [config.parent for config in self.directory.glob("data/*/*/config.toml")]
        with ThreadPoolExecutor(max_workers=4) as executor:
            audits = executor.map(self.audit_replica, homes)
        return {home.name: audit for home, audit in zip(homes, audits, strict=True)}


@contextmanager
def start_lab(
    binary: str, directory: Path, arguments: list[str], environment: dict[str, str] | None = None
) -> Iterator[Lab]:
    """Runs the lab with its output in `directory`, and stops it if it outlasts the block."""
    command = [binary, "lab", "run", *arguments]
    command += [f"--output-directory={directory}", f"--data-directory={directory}/data"]
    with (
        (directory / "lab.log").open("w") as log,
        subprocess.Popen(command, stdout=log, env=environment) as process,
    ):
        try:
            yield Lab(binary, directory, process)
        finally:
            process.terminate()


def wait_for_genesis(path: Path, deadline_s: float) -> Genesis:
    """Waits until the lab, which may start at the same time, has written the whole file."""
    while True:
        try:
            return Genesis(path.read_text())
        except (FileNotFoundError, json.JSONDecodeError):
            if time.time() > deadline_s:
                raise
            time.sleep(0.1)


def load_conditions(
    directory: Path, audits: AuditResults, host_faults: Iterable[JsonObject] = ()
) -> Conditions:
    """Reads `summary.json` in `directory`, and a `run.json` anywhere below it."""
    run_path = next(directory.rglob("run.json"), directory / "run.json")
    summary, run = (json.loads(path.read_text()) for path in (directory / "summary.json", run_path))
    return parse_conditions(audits, summary, run, host_faults)
