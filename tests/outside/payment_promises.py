"""The promises about references, remittances and service. Each yields every violation."""

import math
from collections.abc import Iterator

from .history import History
from .operations import ReplaceKeys
from .promises import describe_row
from .receipts import SETTLED
from .record import Event, EventKind

BOUND_BASE_US = 1_500_000
BOUND_ROUND_COUNT = 20


def check_references(history: History) -> Iterator[str]:
    """A reference settles at most once in its bank, and no correct replica forgets it."""
    for (bank, reference), rows in history.settlements.items():
        if len(rows) > 1:
            descriptions = ", ".join(map(describe_row, rows))
            yield f"reference {reference!r} of bank {bank} paid {len(rows)} times: {descriptions}"
    for replica, key, height in history.unused_references:
        rows = history.settlements.get(key)
        if rows and rows[0].position.height <= height and replica not in history.byzantine_members:
            yield (
                f"correct replica {replica} reports at height {height} that the reference of "
                f"{describe_row(rows[0])} is unused"
            )


def check_remittances(history: History) -> Iterator[str]:
    """After all faults, each payee obtains a proof of each remittance, and no payload is lost.

    The audits cover the lab's own requests too: any n - f - 2 members include a holder of each.
    """
    for row in history.rows:
        if row.entry.outcome == SETTLED and not history.get_replicas(
            row, EventKind.FINAL_REMITTANCE
        ):
            yield f"no replica proved the remittance of {describe_row(row)} at the end"
    last_height = max((header.height for header in history.headers), default=0)
    passed_count = sum(
        audit.get("status") == "passed" and audit["last_height"] >= last_height
        for audit in history.conditions.audits.values()
    )
    required_count = len(history.genesis.members) - history.genesis.fault_limit - 2
    if passed_count < required_count:
        yield f"{passed_count} audits passed, and only {required_count} cover every payload"


def compute_service_bound_us(history: History) -> int:
    """Returns the bound of docs/guarantees.md for a request to the bank's own replica."""
    leader_count = history.genesis.fault_limit + 1
    return leader_count * (BOUND_BASE_US + BOUND_ROUND_COUNT * history.conditions.round_us)


def measure_probes(history: History) -> Iterator[tuple[Event, int | None]]:
    """Yields each probe to which the bound applies, with its latency if it was served.

    The bound does not apply once the bank's replica, or more than f replicas, are faulty,
    or once the probe's key is retired.
    """
    bound_us = compute_service_bound_us(history)
    replacements = history.list_applied_actions(ReplaceKeys)
    retired_at = {item.admin_key.old_key: history.get_saved_at(row) for item, row in replacements}
    for request_id, event in history.probes.items():
        is_revoked = retired_at.get(request_id.terminal, math.inf) < event.time_us + bound_us
        if is_revoked and request_id not in history.executions:
            continue
        receipts = [
            receipt
            for row in history.executions.get(request_id, [])
            for receipt in history.receipt_events[row]
            if (receipt.kind, receipt.replica) == (EventKind.RECEIPT, event.replica)
        ]
        latency_us = min((receipt.time_us - event.time_us for receipt in receipts), default=None)
        end_us = event.time_us + min(latency_us or bound_us, bound_us)
        if event.replica not in history.byzantine_members and all(
            event.replica not in members and len(members) <= history.genesis.fault_limit
            for members in history.conditions.list_faulty_sets(event.time_us, end_us)
        ):
            yield event, latency_us


def check_service(history: History) -> Iterator[str]:
    """A correct bank's request, sent only to its own replica, executes within the bound."""
    bound_us = compute_service_bound_us(history)
    for event, latency_us in measure_probes(history):
        if latency_us is None or latency_us > bound_us:
            result = "was not served" if latency_us is None else f"took {latency_us // 1000} ms"
            yield (
                f"the request of bank {event.replica} at time {event.time_us} {result}; "
                f"the bound is {bound_us // 1000} ms"
            )
