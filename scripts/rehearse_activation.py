"""Activate the rehearsal rules version under load, with the commands that operators use.

Further arguments go to `wulan lab run`. The exit code is 1 unless the version is activated in the
last phase, every request of that phase is saved, and no gap between receipts exceeds 1 s.
"""

import argparse
import hashlib
import json
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

SCENARIO = Path(__file__).parent.parent / "scenarios/activation.toml"
# From the first request to the proposal, which is then in the middle of the last phase.
PROPOSAL_DELAY_S = 15
MAX_GAP_MS = 1_000


def run_command(*arguments: object) -> Any:
    command = [*map(str, arguments), "--json"]
    return json.loads(subprocess.check_output(command, stderr=subprocess.DEVNULL))


def write_admin_key(path: Path, bank: int) -> None:
    """Derives the key as `wulan_types::testing::derive_seed` does."""
    data = b"\x09test-seed" + struct.pack("<I5sHI", 5, b"admin", bank, 0)
    path.touch(mode=0o600)
    path.write_text(hashlib.sha256(data).hexdigest())


def wait_for_load(binary: Path, home: Path, lab: subprocess.Popen[bytes]) -> Any:
    while lab.poll() is None:
        time.sleep(0.1)
        try:
            status = run_command(binary, "status", "--home", home)
        except subprocess.CalledProcessError:
            continue
        if status["pending_request_count"] > 0:
            return status
    sys.exit("the lab ended before its load began")


def activate_next_version(binary: Path, directory: Path, lab: subprocess.Popen[bytes]) -> None:
    home = directory / "wulan-lab-host-0/replica-0"
    status = wait_for_load(binary, home, lab)
    submit_at = time.monotonic() + PROPOSAL_DELAY_S
    genesis, proposal = ("--genesis", home / "genesis.json"), directory / "proposal.json"
    version = ("--version", status["rules_version"] + 1)
    run_command(binary, "admin", "propose", "rules", *version, "--output", proposal, *genesis)
    approvals = [directory / f"approval-{bank}.json" for bank in range(len(status["members"]))]
    for bank, approval in enumerate(approvals):
        key = directory / f"admin-{bank}.key"
        write_admin_key(key, bank)
        options = ("--key", key, "--output", approval, *genesis)
        run_command(binary, "admin", "approve", proposal, *options)
    time.sleep(max(0, submit_at - time.monotonic()))
    run_command(binary, "admin", "submit", proposal, *approvals, "--key", key, *genesis)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--data-directory", type=Path, help="holds the replicas' disks")
    arguments, lab_arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory(dir=arguments.data_directory) as directory:
        command = [arguments.binary, "lab", "run", SCENARIO, "--data-directory", directory]
        command += ["--output-directory", arguments.output_directory, *lab_arguments]
        with subprocess.Popen([*command, "--set", "replica.rehearses_next_rules=true"]) as lab:
            activate_next_version(arguments.binary, Path(directory), lab)
    if lab.returncode != 0:
        sys.exit(lab.returncode)
    summary = json.loads((arguments.output_directory / "summary.json").read_text())
    phase = summary["phases"][-1]
    (epoch,) = (epoch for epoch in summary["epochs"] if "is activated" in epoch["reason"])
    names = ("offered", "saved", "p99_ms", "longest_gap_ms")
    print(f"activated_at_s={epoch['start_s']:.2f}", *(f"{name}={phase[name]}" for name in names))
    is_under_load = phase["start_s"] < epoch["start_s"] < phase["end_s"]
    is_smooth = phase["saved"] == phase["offered"] and phase["longest_gap_ms"] <= MAX_GAP_MS
    sys.exit(0 if is_under_load and is_smooth else 1)


if __name__ == "__main__":
    main()
