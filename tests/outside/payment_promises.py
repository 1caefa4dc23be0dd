"""The promises about references, returns, remittances and service. Each yields its violations."""

import math
from collections import Counter
from collections.abc import Iterator

from .coding import count_data_shards
from .history import History
from .model import find_date_rejection
from .operations import ReplaceKeys, Transfer
from .promises import describe_row
from .receipts import SETTLED, OutcomeKind, Position, create_repeat_outcome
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


def check_repeats(history: History) -> Iterator[str]:
    """Exactly the unexpired repeats of a settlement are `already_settled`, with its position.

    The workload repeats a payment only with keys of the payer's bank.
    """
    for row in history.rows:
        transfer, outcome = row.entry.operation, row.entry.outcome
        if not isinstance(transfer, Transfer) or not row.entry.is_execution():
            continue
        first = history.settlements.get(transfer.get_reference_key(), [row])[0]
        if rejection := find_date_rejection(transfer.terms, row.ledger_time):
            if outcome != (OutcomeKind.REJECTED, rejection):
                yield f"{describe_row(row)} is outside its lifetime"
        elif first.position < row.position and transfer.has_content_of(first.entry.operation):
            if outcome != create_repeat_outcome(first.position):
                yield f"the repeat {describe_row(row)} contradicts {describe_row(first)}"
        elif outcome.kind == OutcomeKind.ALREADY_SETTLED:
            yield f"{describe_row(row)} repeats no earlier settlement"


def check_returns(history: History) -> Iterator[str]:
    """A settled return reverses a settled transfer, whose returns total at most its amount."""
    credits: dict[Position, Transfer] = {}
    totals: Counter[Position] = Counter()
    for row in history.rows:
        transfer = row.entry.operation
        if not isinstance(transfer, Transfer) or row.entry.outcome != SETTLED:
            continue
        if transfer.original is None:
            credits[row.position] = transfer
            continue
        position = Position(transfer.original.height, transfer.original.entry_index)
        credit = credits.get(position)
        totals[position] += transfer.amount
        if credit is None or (credit.source, credit.target) != (transfer.target, transfer.source):
            yield f"{describe_row(row)} reverses no settled transfer"
        elif totals[position] > credit.amount:
            yield f"{describe_row(row)} returns a total of {totals[position]} of {credit.amount}"


def check_encodings(history: History) -> Iterator[str]:
    """An inconsistent encoding enters a block only through a Byzantine member."""
    for row in history.rows:
        digest = row.entry.request_digest
        recipients = history.recipients[digest]
        if digest in history.inconsistent_digests and not recipients & history.byzantine_members:
            yield f"correct replicas {sorted(recipients)} admitted inconsistent {describe_row(row)}"


def check_remittances(history: History) -> Iterator[str]:
    """After all faults, each payee obtains a proof of each remittance, and no payload is lost.

    For an inconsistent encoding, that is the proof of the payer's fault. The audits cover the lab's
    own requests too: each member has a full batch, and any k decode a coded one.
    """
    for row in history.rows:
        is_inconsistent = row.entry.request_digest in history.inconsistent_digests
        kind = EventKind.FINAL_INVALID_REMITTANCE if is_inconsistent else EventKind.FINAL_REMITTANCE
        if row.entry.outcome == SETTLED and not history.get_replicas(row, kind):
            yield f"no replica proved the remittance of {describe_row(row)} at the end"
    last_height = max((header.height for header in history.headers), default=0)
    passed_count = sum(
        audit.get("status") == "passed" and audit["last_height"] >= last_height
        for audit in history.conditions.audits.values()
    )
    member_count = len(history.genesis.members)
    required_count = max(
        member_count - history.genesis.fault_limit - 2, count_data_shards(member_count)
    )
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
