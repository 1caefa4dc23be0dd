"""What the client's calls return."""

import json
from dataclasses import dataclass
from enum import Enum
from itertools import zip_longest
from typing import Any

from wulan._native import Receipt

_UNDISCLOSED_POSITION = -(2**127)


class Status(str, Enum):
    """What is known of a request."""

    SETTLED = "settled"
    """Final: it took effect."""
    REJECTED = "rejected"
    """Final: it had no effect and never will."""
    NEVER_EXECUTED = "never_executed"
    """Final: it expired, or another request used its id."""
    REFUSED = "refused"
    """Not final: it may have executed, or may later, so it is not safe to pay again."""
    UNKNOWN = "unknown"
    """Not final: no receipt arrived before the timeout."""


@dataclass(frozen=True, slots=True)
class Result:
    """The result of one request. `code` names a rejection or a refusal."""

    request_id: str
    status: Status
    code: str | None
    receipt: Receipt | None

    @property
    def is_final(self) -> bool:
        """If false, submit the same request again; signing a new one could pay twice."""
        return self.status not in (Status.REFUSED, Status.UNKNOWN)

    @property
    def is_repeat(self) -> bool:
        """Whether an earlier request with the same reference moved the money."""
        return self.receipt is not None and (
            self.receipt.request_id != self.request_id or self.receipt.first_position is not None
        )

    def __bool__(self) -> bool:
        raise TypeError("a Result is neither true nor false, because it may be unknown; use status")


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
    receipt: Receipt | None = None
    """Proves all other fields offline. It and `remittance` are None without `with_receipts`."""


@dataclass(frozen=True, slots=True)
class Page:
    """Consecutive rows, possibly none. Pass `next` as `start` until `is_complete`."""

    rows: list[Row]
    next: tuple[int, int]
    is_complete: bool


@dataclass(frozen=True, slots=True)
class NetPositions:
    """Each bank's credits minus debits after block `height`.

    Another bank's position is None, unless the client has an admin key.
    """

    height: int
    positions: list[int | None]


def parse_net_positions(text: str) -> NetPositions:
    answer = json.loads(text)["net_positions"]
    positions = [None if value == _UNDISCLOSED_POSITION else value for value in answer["positions"]]
    return NetPositions(answer["height"], positions)


def parse_page(answer_json: str, receipts: list[Receipt]) -> Page:
    page = json.loads(answer_json)["page"]
    rows = [_parse_row(row, receipt) for row, receipt in zip_longest(page["rows"], receipts)]
    return Page(rows, _parse_position(page["next"]), page["is_complete"])


def _parse_position(position: dict[str, int]) -> tuple[int, int]:
    return position["height"], position["index"]


def _parse_row(row: dict[str, Any], receipt: Receipt | None) -> Row:
    id_fields, operation = row["entry"]["id"], row["entry"]["operation"]
    names = ["terminal", "created_at", "nonce"]
    return Row(
        _parse_position(row["position"]),
        row["ledger_time"],
        ":".join(str(id_fields[name]) for name in names if name in id_fields),
        *_parse_movement(operation),
        reference=operation.get("referenced_transfer", {}).get("reference"),
        remittance=receipt.remittance if receipt else None,
        receipt=receipt,
    )


def _parse_movement(operation: dict[str, Any]) -> tuple[str | None, str | None, int]:
    match operation:
        case {"transfer": transfer} | {"referenced_transfer": transfer}:
            return transfer["from"], transfer["to"], int(transfer["amount"])
        case {"consortium": {"proposal": {"action": {"issue": issue}}}}:
            return None, issue["account"], int(issue["amount"])
        case {"consortium": {"proposal": {"action": {"withdraw": withdrawal}}}}:
            return withdrawal["account"], None, int(withdrawal["amount"])
    raise ValueError(f"the replica listed an operation that moves no money: {operation}")
