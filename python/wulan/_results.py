"""What the client's calls return."""

import json
from dataclasses import dataclass, field
from enum import Enum
from pathlib import Path
from typing import Any, Literal

from wulan._events import Event, RawEvent, parse_event
from wulan._native import Receipt, ReturnLink


class Status(str, Enum):
    """What is known of a request."""

    SETTLED = "settled"
    """Final: it took effect."""
    REJECTED = "rejected"
    """Final: it had no effect and never will."""
    NEVER_EXECUTED = "never_executed"
    """Final: a transfer without a reference, or a read, expired or lost its id to another."""
    REFUSED = "refused"
    """Not final: it may have executed, or may later, so it is not safe to pay again."""
    UNKNOWN = "unknown"
    """Not final: no receipt arrived before the timeout. With a `code`, the request has no effect,
    but another may have carried out its operation. Signing the same operation again is safe.
    The code "reserved" instead means that the payee has yet to answer."""


@dataclass(frozen=True, slots=True)
class Result:
    """The result of one request. `code` names a rejection or a refusal."""

    request_id: str
    status: Status
    code: str | None
    receipt: Receipt | None

    @property
    def is_final(self) -> bool:
        """If false, sign the operation again. For a transfer without a reference that could pay
        twice: submit the same request again."""
        return self.status not in (Status.REFUSED, Status.UNKNOWN)

    @property
    def is_repeat(self) -> bool:
        """Whether another request carried out the operation."""
        return self.receipt is not None and (
            self.receipt.request_id != self.request_id or self.receipt.is_repeat
        )

    def __bool__(self) -> bool:
        raise TypeError("a Result is neither true nor false, because it may be unknown; use status")


@dataclass(frozen=True, slots=True)
class ReferenceResult:
    """The latest settlement or final rejection under a reference, or else `Status.UNKNOWN`."""

    status: Status
    code: str | None
    """The rejection. With "unused_reference" or "reserved", a payment may still settle under it."""
    receipt: Receipt | None
    """None if the replicas have pruned it, or the verdict was imported."""
    position: tuple[int, int] | None

    def __bool__(self) -> bool:
        raise TypeError("a ReferenceResult is neither true nor false; use status")


@dataclass(frozen=True, slots=True)
class ReferenceRules:
    """How the ledger reads the dates of a bank's payments. `time_zone` is a POSIX rule."""

    time_zone: str
    standard_lifetime_us: int
    instant_lifetime_us: int


@dataclass(frozen=True, slots=True)
class Row:
    """An entry that moved money. An issue has no `from_account`, a withdrawal no `to_account`."""

    position: tuple[int, int]
    ledger_time_us: int
    request_id: str
    from_account: str | None
    to_account: str | None
    amount: int
    reference: str | None = None
    remittance: bytes | None = None
    """None beside a receipt if the payer has provably signed an inconsistent encoding of it, or if
    the payment was reserved in a block that is pruned and in no archive."""
    receipt: Receipt | None = None
    """Proves all other fields offline. It and `remittance` are None without `with_receipts`."""
    return_link: ReturnLink | None = None
    """The credit that this row returns, if it is a return."""
    is_unreadable: bool = False
    """Whether `remittance` is None because it does not decrypt with this client's reading keys."""
    has_invalid_envelope: bool = False
    """Whether the envelope names one of those keys, so the payer is at fault. Pages set it."""


@dataclass(frozen=True, slots=True)
class Page:
    """Consecutive rows, possibly none. Pass `next` as `start` until `is_complete`."""

    rows: list[Row]
    next: tuple[int, int]
    is_complete: bool
    events: list[Event] = field(default_factory=list)
    """The rows that move no money, if the stream asks for them."""


@dataclass(frozen=True, slots=True)
class NetPositions:
    """Each bank's credits minus debits in the business day, after block `height`.

    Another bank's position is None, unless the client has an admin key.
    """

    height: int
    positions: list[int | None]


@dataclass(frozen=True, slots=True)
class TerminalRow:
    """A terminal key. It is read-only if `max_amount` is 0."""

    public_key: str
    is_revoked: bool
    accounts: range
    max_amount: int


@dataclass(frozen=True, slots=True)
class AccountRow:
    """An account, whose balance has no proof."""

    account: str
    balance: int
    is_frozen: bool


@dataclass(frozen=True, slots=True)
class CapRow:
    """A bank's debit cap, and its net position in the open business `day`."""

    bank: int
    debit_cap: int | None
    day: int
    net_position: int


def parse_net_positions(text: str) -> NetPositions:
    answer = json.loads(text)["net_positions"]
    return NetPositions(answer["height"], answer["positions"])


def create_page(
    raw_rows: list[tuple[Any, Any, Any]],
    next_position: tuple[int, int],
    is_complete: bool,
    raw_events: list[RawEvent],
) -> Page:
    rows = [Row(*fields, *rest) for fields, *rest in raw_rows]
    return Page(rows, next_position, is_complete, [parse_event(raw) for raw in raw_events])


@dataclass(frozen=True, slots=True)
class TransactionResult:
    """The result of one transaction of a message. A refused or unknown one may be paid.

    A rejected one is RJCT in the pacs.002, and no delivery pays it.
    """

    reference: str
    status: Literal["settled", "rejected", "refused", "unknown", "not_sent"]
    code: str | None
    position: tuple[int, int] | None
    is_repeat: bool


@dataclass(frozen=True, slots=True)
class MessageReport:
    """The result of an ISO 20022 message."""

    transactions: list[TransactionResult]
    results_path: Path | None
    status_report_path: Path | None
    """The pacs.002, unless it could not be written."""
    error: str | None
    """Why the run stopped early or could not write a file. Pay the message again to continue."""
