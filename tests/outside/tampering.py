"""Changes a real record. The lab's keys are public, so the forgeries have valid signatures."""

from collections.abc import Callable
from dataclasses import replace

from .checker import check_record
from .encoding import compute_hash, derive_lab_signer
from .history import History
from .operations import Account, Operation, ReadBalance, RequestId, SetFrozen, sign_request
from .receipts import (
    Absence,
    Certificate,
    Entry,
    Header,
    Outcome,
    OutcomeKind,
    Proof,
    Receipt,
    Rejection,
    Row,
    compute_absence_digest,
    compute_header_digest,
    encode_absence,
    encode_entry,
    encode_receipt,
)
from .record import Event, EventKind, Record

CORRECT_REPLICA = 0
UNKNOWN_ACCOUNT = Outcome(OutcomeKind.REJECTED, Rejection.UNKNOWN_ACCOUNT)


class TamperedRun:
    """A copy of a run, to which a test adds events after the last real one."""

    def __init__(self, record: Record, history: History) -> None:
        self.genesis = history.genesis
        self.history = history
        self.events = list(record.events)
        self.audits = dict(history.conditions.audits)
        self.conditions = history.conditions
        self.last_header = max(history.headers, key=lambda header: header.height)

    def find_violations(self, promise: str) -> str:
        conditions = replace(self.conditions, audits=self.audits)
        result = check_record(Record(self.genesis, self.events), conditions)
        return "\n".join(result.violations[promise])

    def find_row(self, outcome_name: str) -> Row:
        """Skips freezes, so `already_applied` yields the last repeated close of a day."""
        rows = reversed(self.history.rows)
        rows = (row for row in rows if not isinstance(row.entry.operation, SetFrozen))
        return next(row for row in rows if row.entry.outcome.get_name() == outcome_name)

    def append_event(self, kind: EventKind, data: bytes, is_accepted: bool = True) -> None:
        time_us = self.events[-1].time_us + 1
        self.events.append(Event(kind, time_us, CORRECT_REPLICA, data, is_accepted))

    def remove_events(self, is_removed: Callable[[Event], bool]) -> None:
        self.events = [event for event in self.events if not is_removed(event)]

    def append_request(
        self, operation: Operation, outcome: Outcome, age_us: int = 0, bank: int = 0
    ) -> Entry:
        """Sends a new request with the first admin key of `bank`, and returns its entry."""
        signer, created_at = derive_lab_signer("admin", bank), self.last_header.ledger_time - age_us
        request = sign_request(self.genesis.cluster_id, signer, created_at, operation, b"")
        self.append_event(EventKind.SENT_REQUEST, request.encoding)
        return Entry(request.id, request.digest, operation, outcome)

    def append_harmless_request(self, age_us: int = 0) -> Entry:
        return self.append_request(ReadBalance(Account(0, 1 << 30)), UNKNOWN_ACCOUNT, age_us)

    def create_next_header(self) -> Header:
        header = self.last_header
        self.last_header = replace(
            header,
            height=header.height + 1,
            epoch=header.epoch + header.ends_epoch,
            slot=header.slot + 1,
            parent=compute_header_digest(self.genesis, header),
            ends_epoch=False,
        )
        return self.last_header

    def forge_receipt(
        self, entry: Entry, header: Header, signers: tuple[int, ...] = (0, 1)
    ) -> Receipt:
        """Returns a receipt from a block that has only `entry`."""
        root = compute_hash("leaf", encode_entry(entry))
        self.last_header = header = replace(header, entry_count=1, entries_root=root)
        digest = compute_header_digest(self.genesis, header)
        signatures = tuple(
            (signer, derive_lab_signer("signing", signer).sign_digest(digest)) for signer in signers
        )
        return Receipt(Proof(entry, 0, ()), Certificate(header, signatures))

    def append_receipt(self, entry: Entry, header: Header | None = None) -> Receipt:
        receipt = self.forge_receipt(entry, header or self.create_next_header())
        self.append_event(EventKind.FINAL_RECEIPT, encode_receipt(receipt))
        return receipt

    def append_absence(self, request_id: RequestId, signer: int) -> None:
        digest = compute_absence_digest(self.genesis, request_id)
        signature = derive_lab_signer("signing", signer).sign_digest(digest)
        self.append_event(EventKind.ABSENCE, encode_absence(Absence(request_id, signer, signature)))
