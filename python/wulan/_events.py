"""The rows of a feed that move no money. None of them is to be booked."""

import datetime
import json
from dataclasses import dataclass, field

from wulan._liquidity import AlertRule, parse_rule

RawEvent = tuple[str, tuple[int, int], int, str, str, bytes | None, bool, bool]


@dataclass(frozen=True, slots=True)
class Event:
    """What all events have."""

    position: tuple[int, int]
    ledger_time_us: int


@dataclass(frozen=True, slots=True)
class PaymentEvent(Event):
    """An event between two accounts. Its fields are like those of a `Row`."""

    request_id: str
    from_account: str
    to_account: str
    amount: int
    reference: str
    remittance: bytes | None
    is_unreadable: bool
    has_invalid_envelope: bool = field(default=False, kw_only=True)


@dataclass(frozen=True, slots=True)
class Reservation(PaymentEvent):
    """The payee's bank answers it by its `position`. If it accepts in time, a `Row` follows."""

    deadline_us: int


@dataclass(frozen=True, slots=True)
class Release(PaymentEvent):
    """The reservation at `reservation` has ended as "declined", "timed_out" or "cancelled"."""

    reservation: tuple[int, int]
    code: str
    decline_reason: str | None


@dataclass(frozen=True, slots=True)
class Recall(PaymentEvent):
    """The bank of `from_account` asks for the return of a payment, or answers such a request."""

    is_answer: bool


@dataclass(frozen=True, slots=True)
class DayClose(Event):
    """The business day ends with this block. It has a `date` if the calendar closed it."""

    day: int
    date: datetime.date | None


@dataclass(frozen=True, slots=True)
class Alert(Event):
    """The condition of `rule` has begun or ceased to hold, at the balance or cap usage `value`."""

    rule: AlertRule
    is_raised: bool
    value: int


def parse_event(raw: RawEvent) -> Event:
    kind, position, time_us, request_id, entry_json, remittance, is_unreadable, is_invalid = raw
    entry = json.loads(entry_json)
    (fields,) = entry["operation"].values()
    if kind == "alert":
        alert = fields["alert"]
        rule = parse_rule(alert["rule"])
        return Alert(position, time_us, rule, alert["is_raised"], int(alert["value"]))
    if kind == "day_close":
        close = fields.get("day_close") or fields["proposal"]["action"]["close_day"]
        date = datetime.date.fromisoformat(close["date"]) if "date" in close else None
        return DayClose(position, time_us, close["day"], date)
    details = fields.get("transfer") or fields.get("details") or fields
    transfer = details["from"], details["to"], int(details["amount"]), details["reference"]
    shared = position, time_us, request_id, *transfer, remittance, is_unreadable
    if kind == "reservation":
        return Reservation(
            *shared, entry["outcome"]["reserved"]["deadline"], has_invalid_envelope=is_invalid
        )
    if kind == "recall":
        return Recall(*shared, fields["kind"] == "answer", has_invalid_envelope=is_invalid)
    reservation = fields["reservation"]["height"], fields["reservation"]["index"]
    return Release(
        *shared,
        reservation,
        entry["outcome"]["rejected"],
        fields["reason"],
        has_invalid_envelope=is_invalid,
    )
