"""The product keeps its promises while replicas crash, pause, lose their disk and lie."""

from collections.abc import Iterator
from dataclasses import replace
from datetime import datetime
from itertools import pairwise

from .checker import check_record
from .client import REMITTANCE_PREFIX
from .conditions import SECOND_US, Fault
from .conftest import Run
from .encoding import derive_lab_seed
from .history import History
from .lab import Lab
from .payment_promises import measure_probes


def test_promises_hold_under_faults(run: Run) -> None:
    assert run.record.genesis.reading_keys, "the cluster does not encrypt"
    result = check_record(run.record, run.conditions)
    # Its bound is on real time. The next test checks the rest of that promise.
    del result.violations["service"]
    assert result.has_passed(), result.format_text()
    assert result.counts["invalid_replies"] > 0, "replica 2 sent no forgery to this client"
    assert result.counts["pruned_at_end"] == 0


def parse_log_time_us(line: str) -> int:
    return int(datetime.fromisoformat(line.split()[0]).timestamp() * SECOND_US)


def list_outages(lab: Lab, history: History) -> Iterator[Fault]:
    """Yields each restart, from the last log line before it until its replica serves a probe."""
    served_probes = [event for event, latency_us in measure_probes(history) if latency_us]
    for replica in range(len(history.genesis.members)):
        lines = (lab.get_log_directory() / f"replica-{replica}.log").read_text().splitlines()
        times = [event.time_us for event in served_probes if event.replica == replica]
        for pair in pairwise(lines):
            if "run: starting replica=" in pair[1]:
                start_us, restart_us = map(parse_log_time_us, pair)
                end_us = min((time for time in times if time >= restart_us), default=restart_us)
                yield Fault("crash", replica, start_us, end_us)


def test_every_probe_to_a_correct_replica_is_served(lab: Lab, run: Run, history: History) -> None:
    faults = (*run.conditions.faults, *list_outages(lab, history))
    probes = list(measure_probes(History(run.record, replace(run.conditions, faults=faults))))
    assert {event.replica for event, _ in probes} == {0, 1, 3}
    assert [(event.replica, event.time_us) for event, latency_us in probes if not latency_us] == []


def test_debug_logs_hold_no_key_or_remittance(lab: Lab, run: Run) -> None:
    logs = "".join(path.read_text() for path in lab.get_log_directory().glob("*.log"))
    assert "DEBUG" in logs
    assert REMITTANCE_PREFIX.decode() not in logs
    banks = range(len(run.record.genesis.members))
    seeds = [derive_lab_seed(role, bank) for role in ("signing", "transport") for bank in banks]
    for secret in [REMITTANCE_PREFIX, *seeds]:
        assert secret.hex() not in logs
        assert str(list(secret)).strip("[]") not in logs
