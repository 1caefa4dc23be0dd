#!/usr/bin/env python3
"""Measures two gateways with mutual TLS beside a lab run of four replicas.

Needs `cargo build --release --bins --example hub_load`, `openssl`, and at least 12 cores. Both
gateways share the last 8. The lab's terminals belong to the payer's bank, and show the latency
without a gateway.
"""

import argparse
import contextlib
import hashlib
import json
import os
import struct
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

BUILD_DIRECTORY = Path(__file__).parents[1] / "target/release"
GATEWAY_CORE_COUNT = 8
BASE_PORT = 23_000
GATEWAY_ADDRESSES = [f"127.0.0.1:{BASE_PORT + 100 + bank}" for bank in (0, 1)]
SETUP_S = 6
# That of `hub_load`.
RAMP_S = 3
SCENARIO = """name = "gateway"
seed = 1
replicas = 4
terminals = 100
accounts = 20000
request_bytes = 1024
[workload]
account_zipf = 0.99
bank_zipf = 10.0
retry_fraction = 0.0
read_fraction = 0.0
overdraft_fraction = 0.0
"""


class Run:
    def __init__(self, directory: Path, cleanup: contextlib.ExitStack) -> None:
        self.directory, self.cleanup = directory, cleanup
        self.genesis_path = directory / "wulan-lab-host-0/replica-0/genesis.json"
        self.cores = sorted(os.sched_getaffinity(0))

    def start_process(
        self, command: list[object], is_gateway: bool = False
    ) -> subprocess.Popen[bytes]:
        count = len(self.cores) - GATEWAY_CORE_COUNT
        cores = ",".join(map(str, self.cores[count:] if is_gateway else self.cores[:count]))
        arguments = ["taskset", "-c", cores, *map(str, command)]
        process = subprocess.Popen(arguments, stdout=subprocess.PIPE)
        self.cleanup.enter_context(process)
        self.cleanup.callback(process.terminate)
        return process

    def write_key(self, role: str, bank: int, prefix: str = "") -> Path:
        """Write one of the lab's keys, which derive from public seeds."""
        seed = b"\x09test-seed" + struct.pack(
            f"<I{len(role)}sHI", len(role), role.encode(), bank, 0
        )
        path = self.directory / f"{role}-{bank}.key"
        path.touch(0o600)
        path.write_text(f"{prefix}{hashlib.sha256(seed).hexdigest()}\n")
        return path

    def create_certificate(self, name: str) -> None:
        command = ["openssl", "req", "-x509", "-newkey", "ec", "-nodes", "-subj", f"/CN={name}"]
        command += ["-pkeyopt", "ec_paramgen_curve:P-256", "-keyout", f"{name}.key"]
        command += ["-addext", "subjectAltName=IP:127.0.0.1", "-out", f"{name}.pem"]
        command += ["-addext", "basicConstraints=critical,CA:FALSE"]
        subprocess.run(command, cwd=self.directory, check=True, capture_output=True)

    def run_admin(self, bank: int, *arguments: object) -> None:
        command = [f"{BUILD_DIRECTORY}/wulan", "admin", *map(str, arguments)]
        environment = {
            "WULAN_GENESIS": self.genesis_path,
            "WULAN_KEY": self.write_key("admin", bank),
        }
        subprocess.run(command, env=environment, check=True, capture_output=True)

    def submit_proposal(self, *arguments: str) -> None:
        proposal, *approvals = (self.directory / f"{arguments[0]}-{n}.json" for n in range(4))
        self.run_admin(0, "propose", *arguments, "--output", proposal)
        for bank, approval in enumerate(approvals):
            self.run_admin(bank, "approve", proposal, "--output", approval)
        self.run_admin(0, "submit", proposal, *approvals)

    def start_lab(self, round_trip_ms: int, duration_s: int) -> subprocess.Popen[bytes]:
        phases = [("setup", SETUP_S + RAMP_S), ("load", duration_s), ("end", 3)]
        path = self.directory / "scenario.toml"
        template = '[[phase]]\nname = "{}"\nduration_s = {}\nrate = 1000\nrtt_ms = {}\n'
        path.write_text(SCENARIO + "".join(template.format(*own, round_trip_ms) for own in phases))
        command = [BUILD_DIRECTORY / "wulan", "lab", "run", path, "--base-port", BASE_PORT]
        command += ["--output-directory", self.directory / "out", "--policy", "fixed:pbft:coded"]
        lab = self.start_process([*command, "--data-directory", self.directory])
        while not has_executed_request():
            assert lab.poll() is None, "the lab has ended"
            time.sleep(0.05)
        return lab

    def start_gateway(self, bank: int) -> subprocess.Popen[bytes]:
        command = [BUILD_DIRECTORY / "wulan", "gateway", "--genesis", self.genesis_path]
        command += ["--listen", GATEWAY_ADDRESSES[bank], "--client-ca", self.directory / "hub.pem"]
        command.append("--any-client-name")
        command += ["--tls-certificate", self.directory / "gateway.pem"]
        command += ["--tls-key", self.directory / "gateway.key"]
        command += ["--key", self.write_key("terminal", bank)]
        for role in ("reading", "tag"):
            command += [f"--{role}-key", self.write_key(role, bank, f"{role}-key ")]
        return self.start_process(command, is_gateway=True)


def has_executed_request() -> bool:
    with contextlib.suppress(OSError):
        lines = urllib.request.urlopen(f"http://127.0.0.1:{BASE_PORT + 2}/metrics")
        return any(
            b"_executed_requests" in own and own.split()[-1].isdigit() and int(own.split()[-1])
            for own in lines
        )
    return False


def read_cpu_seconds(process: subprocess.Popen[bytes]) -> float:
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_rate(run: Run, options: argparse.Namespace) -> None:
    lab, started_at = run.start_lab(options.round_trip_ms, options.duration_s), time.monotonic()
    run.submit_proposal("currency", "EUR:2")
    run.submit_proposal("agents", "--set", "AAAADEFF=0-5", "--set", "BBBBFRPP=1-0")
    if options.with_acceptance:
        run.run_admin(1, "require-acceptance", "--accounts", "1-0")
    for name in ("gateway", "hub"):
        run.create_certificate(name)
    gateways = [run.start_gateway(bank) for bank in (0, 1)]
    time.sleep(max(0.5, started_at + SETUP_S - time.monotonic()))
    arguments = [*GATEWAY_ADDRESSES, options.rate, options.duration_s, run.directory]
    arguments.append(options.http2_connections)
    hub = run.start_process([BUILD_DIRECTORY / "examples/hub_load", *arguments])
    print(hub.communicate()[0].decode(), end="")
    if hub.returncode:
        raise SystemExit("a payment was refused, or got no event")
    count = options.rate * (options.duration_s + RAMP_S / 2)
    print("gateway_cpu_us", *(f"{read_cpu_seconds(own) / count * 1e6:.0f}" for own in gateways))
    if not options.with_acceptance:
        lab.communicate()
        phase = json.loads((run.directory / "out/summary.json").read_text())["phases"][1]
        print(f"terminals: p50_ms={phase['p50_ms']} p99_ms={phase['p99_ms']}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=15_000)
    parser.add_argument("--round-trip-ms", type=int, default=200)
    parser.add_argument("--duration-s", type=int, default=15)
    parser.add_argument("--http2-connections", type=int, default=8, help="0 selects HTTP/1.1")
    parser.add_argument("--with-acceptance", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        measure_rate(Run(Path(directory), cleanup), options)


if __name__ == "__main__":
    main()
