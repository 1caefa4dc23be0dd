"""`record` sends traffic to a `wulan lab` cluster, and `check` checks the record.

`run` does both beside a lab that it starts on this machine.
"""

import argparse
import asyncio
import json
import sys
import time
import tomllib
from pathlib import Path

from .checker import check_record
from .conditions import SECOND_US
from .lab import load_conditions, start_lab, wait_for_genesis
from .record import load_record, save_record
from .traffic import STAGE_TIMEOUT_S, KeyReplacement, Schedule, record_traffic


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m outside", description=__doc__)
    recording = argparse.ArgumentParser(add_help=False)
    recording.add_argument("scenario", type=Path, help="its last phase is for the verification")
    recording.add_argument("--output-directory", type=Path, required=True)
    recording.add_argument("--rate", type=float, default=20, help="actions a second")
    options = {"parents": [recording], "formatter_class": argparse.ArgumentDefaultsHelpFormatter}
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", epilog="Other options go to `wulan lab run`.", **options)
    run.add_argument("--binary", default="wulan")
    record = commands.add_parser("record", **options)
    record.add_argument("--genesis", type=Path, required=True, help="awaited if it is missing")
    record.add_argument("--start-at", type=float, default=0, help="Unix seconds; 0 is at once")
    check = commands.add_parser("check")
    check.add_argument(
        "directory", type=Path, help="has record.xz, summary.json, run.json and audit-*.json"
    )
    check.add_argument("--host-faults", type=Path, help="the faults that the lab did not cause")
    arguments, lab_options = parser.parse_known_args()
    if lab_options and arguments.command != "run":
        parser.error(f"unrecognized arguments: {' '.join(lab_options)}")
    arguments.lab_options = lab_options
    return arguments


def create_schedule(scenario_path: Path, rate: float, start_s: float) -> Schedule:
    """Replaces keys in the middle of the scenario's `replace_keys` fault, or else an admin key."""
    *phases, last_phase = tomllib.loads(scenario_path.read_text())["phase"]
    duration_s, replacement = 0, None
    for phase in phases:
        for fault in phase.get("fault", []):
            if fault["kind"] == "replace_keys":
                time_s = duration_s + fault.get("at_s", 0) + fault["for_s"] / 2
                replacement = KeyReplacement(*fault["replicas"], time_s, includes_replica_keys=True)
        duration_s += phase["duration_s"]
    replacement = replacement or KeyReplacement(0, duration_s / 2, includes_replica_keys=False)
    drain_s = last_phase["duration_s"] / 3
    return Schedule(duration_s, replacement, rate, drain_s, int(start_s * SECOND_US))


def write_record(arguments: argparse.Namespace, genesis_path: Path, start_s: float = 0) -> None:
    schedule = create_schedule(arguments.scenario, arguments.rate, start_s)
    genesis = wait_for_genesis(genesis_path, max(time.time(), start_s) + STAGE_TIMEOUT_S)
    save_record(asyncio.run(record_traffic(genesis, schedule)), arguments.output_directory)


def check_directory(directory: Path, host_faults_path: Path | None = None) -> bool:
    audits = {path.stem: json.loads(path.read_text()) for path in directory.rglob("audit-*.json")}
    host_faults = json.loads(host_faults_path.read_text()) if host_faults_path else []
    result = check_record(load_record(directory), load_conditions(directory, audits, host_faults))
    print(result.format_text())
    return result.has_passed()


def run_on_this_machine(arguments: argparse.Namespace) -> bool:
    directory = arguments.output_directory
    # The genesis of an earlier run would name other ports.
    directory.mkdir(parents=True)
    lab_arguments = [str(arguments.scenario), "--keep-data", *arguments.lab_options]
    with start_lab(arguments.binary, directory, lab_arguments) as lab:
        write_record(arguments, lab.get_genesis_path())
        lab.process.wait()
    for name, audit in lab.audit_replicas().items():
        (directory / f"audit-{name}.json").write_text(json.dumps(audit))
    return check_directory(directory)


def run_command(arguments: argparse.Namespace) -> bool:
    match arguments.command:
        case "run":
            return run_on_this_machine(arguments)
        case "record":
            write_record(arguments, arguments.genesis, arguments.start_at)
            return True
        case _:
            return check_directory(arguments.directory, arguments.host_faults)


if __name__ == "__main__":
    sys.exit(0 if run_command(parse_arguments()) else 1)
