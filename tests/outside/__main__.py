"""`record` sends traffic to a `wulan lab` cluster; `check` judges the record."""

import argparse
import asyncio
import json
import sys
import time
from pathlib import Path

from .checker import check_record
from .genesis import Genesis
from .record import load_record, save_record
from .traffic import record_traffic


def parse_replicas(text: str) -> frozenset[int]:
    return frozenset(int(index) for index in text.split(",") if index)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m outside", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record", formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    record.add_argument("--genesis", type=Path, required=True, help="awaited if it is missing")
    record.add_argument("--output-directory", type=Path, required=True)
    record.add_argument("--start-at", type=float, default=0, help="Unix seconds; 0 is at once")
    record.add_argument("--duration", type=float, required=True, help="seconds of traffic")
    record.add_argument("--rate", type=float, default=20, help="actions a second")
    record.add_argument("--timeout", type=float, default=60, help="seconds for each other stage")
    check = commands.add_parser("check")
    check.add_argument("directory", type=Path, help="the output directory of `record`")
    check.add_argument(
        "--audit", type=Path, nargs="+", default=[], help="outputs of `wulan audit --json`"
    )
    check.add_argument(
        "--liars", type=parse_replicas, default=frozenset(), help="replicas that lied, such as 1,4"
    )
    return parser.parse_args()


def wait_for_genesis(path: Path, deadline_s: float) -> Genesis:
    """Waits until the lab, which may start at the same time, has written the whole file."""
    while True:
        try:
            return Genesis(path.read_text())
        except (FileNotFoundError, json.JSONDecodeError) as error:
            if time.time() > deadline_s:
                sys.exit(f"cannot read the genesis {path}: {error}")
            time.sleep(0.1)


def run_command(arguments: argparse.Namespace) -> int:
    if arguments.command == "record":
        deadline_s = max(time.time(), arguments.start_at) + arguments.timeout
        genesis = wait_for_genesis(arguments.genesis, deadline_s)
        start_us = int(arguments.start_at * 1e6)
        recording = record_traffic(
            genesis, start_us, arguments.duration, arguments.rate, arguments.timeout
        )
        save_record(asyncio.run(recording), arguments.output_directory)
        return 0
    audits = {str(path): json.loads(path.read_text()) for path in arguments.audit}
    verdict = check_record(load_record(arguments.directory), audits, arguments.liars)
    print(verdict.format_text())
    return 0 if verdict.has_passed() else 1


if __name__ == "__main__":
    sys.exit(run_command(parse_arguments()))
