"""Decodes a record, verifies every signature again, and indexes the valid replies."""

from collections import Counter, defaultdict
from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple, TypeVar

from .conditions import Conditions
from .days import (
    ClosedDay,
    Summary,
    find_closed_day_error,
    read_closed_day,
    read_signed_summary,
    verify_summary,
)
from .encoding import Reader, decode_value
from .feeds import FeedPage, find_page_error, read_feed_page
from .genesis import Genesis
from .invalid_remittances import find_record_error, read_invalid_remittance
from .key_changes import apply_key_change, read_key_change
from .messages import Refusal
from .operations import (
    Account,
    Proposal,
    ReferenceKey,
    Request,
    RequestId,
    read_account,
    read_reference_key,
    read_request,
    read_request_id,
)
from .receipts import (
    APPLIED,
    Certificate,
    Header,
    Position,
    Receipt,
    Row,
    find_receipt_error,
    read_absence,
    read_position,
    read_receipt,
    read_row,
    verify_absence,
    verify_remittance,
)
from .record import Event, EventKind, Record

Action = TypeVar("Action")


@dataclass(frozen=True)
class Statement:
    replica: int
    account: Account
    rows: tuple[Row, ...]


class FeedRead(NamedTuple):
    replica: int
    bank: int
    start: Position
    page: FeedPage


@lru_cache(maxsize=1 << 16)
def decode_receipt(data: bytes) -> Receipt:
    return decode_value(data, read_receipt)


class History:
    """All that a record proves. Byzantine members may send anything; others must be right."""

    def __init__(self, record: Record, conditions: Conditions) -> None:
        # It follows the record's key changes.
        self.genesis = Genesis(record.genesis.text)
        self.certificates: set[Certificate] = set()
        self.closed_days: dict[bytes, ClosedDay] = {}
        self.summary_signers: dict[Summary, set[int]] = defaultdict(set)
        self.conditions = conditions
        self.byzantine_members = conditions.get_byzantine_members()
        self.probes: dict[RequestId, Event] = {}
        self.unused_references: list[tuple[int, ReferenceKey, int]] = []
        self.requests: dict[bytes, Request] = {}
        self.recipients: dict[bytes, set[int]] = defaultdict(set)
        self.first_sent_at: dict[bytes, int] = {}
        self.receipt_events: dict[Row, list[Event]] = defaultdict(list)
        self.headers: set[Header] = set()
        self.absence_signers: dict[RequestId, set[int]] = defaultdict(set)
        self.pruning_replicas: dict[RequestId, set[int]] = defaultdict(set)
        self.refusal_counts: Counter[Refusal] = Counter()
        self.statements: list[Statement] = []
        self.feed_reads: list[FeedRead] = []
        self.invalid_replies: list[tuple[Event, str]] = []
        for event in record.events:
            if error := self.add_event(event):
                self.invalid_replies.append((event, error))
        self.rows = sorted(self.receipt_events, key=lambda row: row.position)
        self.epochs = {header.height: header.epoch for header in self.headers}
        shard_count = len(self.genesis.first_members)
        self.inconsistent_digests = {
            digest for digest, item in self.requests.items() if item.is_inconsistent(shard_count)
        }
        self.executions: dict[RequestId, list[Row]] = {}
        self.settlements: dict[ReferenceKey, list[Row]] = {}
        for row in self.rows:
            if key := row.entry.get_settled_reference():
                self.settlements.setdefault(key, []).append(row)
            if row.entry.is_execution():
                self.executions.setdefault(row.entry.id, []).append(row)

    def add_event(self, event: Event) -> str | None:
        """Returns why the event's reply is invalid, or None."""
        reader = Reader(event.data)
        match event.kind:
            case EventKind.SENT_REQUEST | EventKind.SENT_PROBE:
                request = read_request(reader)
                self.requests[request.digest] = request
                self.recipients[request.digest].add(event.replica)
                self.first_sent_at.setdefault(request.digest, event.time_us)
                if event.kind == EventKind.SENT_PROBE:
                    self.probes.setdefault(request.id, event)
            case EventKind.RECEIPT | EventKind.LOOKUP_RECEIPT | EventKind.FINAL_RECEIPT:
                return self.add_receipt(event, decode_receipt(event.data))
            case EventKind.REMITTANCE | EventKind.FINAL_REMITTANCE:
                receipt = read_receipt(reader)
                if not verify_remittance(self.genesis, receipt.proof.entry, reader.read_bytes()):
                    return "the remittance does not match request_digest"
                return self.add_receipt(event, receipt)
            case EventKind.INVALID_REMITTANCE | EventKind.FINAL_INVALID_REMITTANCE:
                proof = read_invalid_remittance(reader)
                error = find_record_error(self.genesis, proof)
                return error or self.add_receipt(event, proof.receipt)
            case EventKind.REFERENCE_RECEIPT:
                key, receipt = read_reference_key(reader), read_receipt(reader)
                if receipt.proof.entry.get_settled_reference() != key:
                    return f"the receipt is not a settlement of {key}"
                return self.add_receipt(event, receipt)
            case EventKind.UNUSED_REFERENCE:
                key, height = read_reference_key(reader), reader.read_integer(8)
                self.unused_references.append((event.replica, key, height))
            case EventKind.KEY_CHANGE:
                return apply_key_change(self.genesis, read_key_change(reader))
            case EventKind.CLOSED_DAY:
                return self.add_closed_day(event, read_closed_day(reader))
            case EventKind.SUMMARY:
                signed = read_signed_summary(reader)
                if not verify_summary(self.genesis, signed):
                    return f"the summary signature of member {signed.signer} is invalid"
                self.summary_signers[signed.summary].add(signed.signer)
            case EventKind.ABSENCE:
                absence = read_absence(reader)
                if not verify_absence(self.genesis, absence):
                    return f"the absence signature of member {absence.signer} is invalid"
                self.absence_signers[absence.id].add(absence.signer)
            case EventKind.REFUSAL:
                reader.read_digest()
                self.refusal_counts[reader.read_tag(Refusal)] += 1
            case EventKind.LOOKUP_REFUSAL:
                request_id = read_request_id(reader)
                if reader.read_tag(Refusal) == Refusal.TOO_OLD:
                    self.pruning_replicas[request_id].add(event.replica)
            case EventKind.STATEMENT:
                account, rows = read_account(reader), reader.read_list(read_row)
                self.statements.append(Statement(event.replica, account, rows))
            case EventKind.FEED_PAGE:
                bank, start = reader.read_integer(2), read_position(reader)
                page = read_feed_page(reader)
                if error := find_page_error(self.genesis, page, bank, start):
                    return error
                self.feed_reads.append(FeedRead(event.replica, bank, start, page))
            case EventKind.PROTOCOL_ERROR:
                return event.data.decode()
        return None if event.is_accepted else "the reply does not answer its query"

    def add_receipt(self, event: Event, receipt: Receipt) -> str | None:
        if error := find_receipt_error(self.genesis, receipt):
            return error
        header, entry = receipt.certificate.header, receipt.proof.entry
        self.headers.add(header)
        self.certificates.add(receipt.certificate)
        request = self.requests.get(entry.request_digest)
        if request is None or (request.id, request.operation) != (entry.id, entry.operation):
            return "the entry matches no request that was sent before"
        self.receipt_events[Row(receipt.get_position(), header.ledger_time, entry)].append(event)
        return None if event.is_accepted else "the receipt does not answer its lookup"

    def add_closed_day(self, event: Event, closed_day: ClosedDay) -> str | None:
        error = find_closed_day_error(closed_day) or self.add_receipt(event, closed_day.receipt)
        if error is None:
            self.closed_days[closed_day.summary_digest] = closed_day
        return error

    def list_applied_actions(self, kind: type[Action]) -> list[tuple[Action, Row]]:
        return [
            (operation.action, row)
            for row in self.rows
            if row.entry.outcome == APPLIED
            and isinstance(operation := row.entry.operation, Proposal)
            and isinstance(operation.action, kind)
        ]

    def is_proven_absent(self, request_id: RequestId) -> bool:
        return len(self.absence_signers.get(request_id, ())) > self.genesis.fault_limit

    def is_pruned(self, request_id: RequestId) -> bool:
        """Whether f + 1 correct replicas have refused its lookup as `too_old`."""
        return (
            len(self.pruning_replicas[request_id] - self.byzantine_members)
            > self.genesis.fault_limit
        )

    def get_saved_at(self, row: Row) -> int:
        return min(event.time_us for event in self.receipt_events[row])

    def get_replicas(self, row: Row, *kinds: EventKind) -> set[int]:
        """Returns the replicas that delivered `row` in an event of one of `kinds`."""
        return {event.replica for event in self.receipt_events[row] if event.kind in kinds}
