"""Alert rules, and a bank's view of its liquidity."""

import datetime
import json
from dataclasses import dataclass
from typing import Any

from wulan._native import Receipt


@dataclass(frozen=True, slots=True)
class Floor:
    """Holds while the account's available balance is below `amount`."""

    account: str
    amount: int


@dataclass(frozen=True, slots=True)
class Ceiling:
    """Holds while the account's available balance is above `amount`."""

    account: str
    amount: int


@dataclass(frozen=True, slots=True)
class CapUsage:
    """Holds while the bank's net debit and reservations take at least `percent` of its cap."""

    percent: int


AlertRule = Floor | Ceiling | CapUsage


def format_rule(rule: AlertRule) -> dict[str, Any]:
    if isinstance(rule, CapUsage):
        return {"cap_usage": {"percent": rule.percent}}
    name = "floor" if isinstance(rule, Floor) else "ceiling"
    return {name: {"account": rule.account, "amount": rule.amount}}


def parse_rule(value: dict[str, Any]) -> AlertRule:
    ((name, fields),) = value.items()
    if name == "cap_usage":
        return CapUsage(fields["percent"])
    return (Floor if name == "floor" else Ceiling)(fields["account"], int(fields["amount"]))


@dataclass(frozen=True, slots=True)
class BankLiquidity:
    """What only a whole bank has. Without a debit cap, `headroom` is None."""

    net_position: int
    debit_cap: int | None
    headroom: int | None
    reservation_count: int
    raised_alerts: list[AlertRule]


@dataclass(frozen=True, slots=True)
class Liquidity:
    """The figures of an account or a bank, which `receipt` proves."""

    balance: int
    reserved: int
    available: int
    bank: BankLiquidity | None
    day: int
    date: datetime.date | None
    """The date of the open business `day`, if a calendar sets it."""
    closes_at_us: int | None
    receipt: Receipt


def _parse_bank(fields: dict[str, Any]) -> BankLiquidity:
    cap, headroom = (fields[name] and int(fields[name]) for name in ("debit_cap", "headroom"))
    rules = [parse_rule(rule) for rule in fields["raised_alerts"]]
    position = int(fields["net_position"])
    return BankLiquidity(position, cap, headroom, fields["reservation_count"], rules)


def parse_liquidity(report_json: str, receipt: Receipt) -> Liquidity:
    report = json.loads(report_json)
    return Liquidity(
        int(report["balance"]),
        int(report["reserved"]),
        int(report["available"]),
        report["bank"] and _parse_bank(report["bank"]),
        report["day"],
        report["date"] and datetime.date.fromisoformat(report["date"]),
        report["closes_at"],
        receipt,
    )
