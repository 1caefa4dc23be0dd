"""One terminal."""

import json
import os
from collections.abc import Iterable, Iterator, Mapping
from datetime import date, datetime, timedelta, timezone

from wulan._fork import close_lock_after_forks
from wulan._liquidity import AlertRule, Liquidity, format_rule, parse_liquidity
from wulan._native import (
    ClosedDay,
    Cluster,
    Currency,
    Key,
    Receipt,
    RefusedError,
    Request,
    Statement,
    Terminal,
    record_fork,
)
from wulan._results import (
    AccountRow,
    CapRow,
    MessageReport,
    NetPositions,
    Page,
    ReferenceResult,
    ReferenceRules,
    Result,
    Status,
    TerminalRow,
    TransactionResult,
    create_page,
    parse_net_positions,
)

_UNIX_EPOCH = datetime.fromtimestamp(0, timezone.utc)

os.register_at_fork(before=record_fork)


def _convert_time(time: datetime) -> int:
    if not isinstance(time, datetime):
        raise TypeError(f"the time is {time!r}, expected a datetime.datetime")
    if time.utcoffset() is None:
        raise ValueError(f"the time {time} has no time zone")
    return max(0, (time - _UNIX_EPOCH) // timedelta(microseconds=1))


def _convert_terms(
    day: date | None,
    accepted_at: datetime | None,
    deadline: datetime | None,
    is_rejection_final: bool,
) -> tuple[str | None, int | None, int | None, bool]:
    if day is not None and (isinstance(day, datetime) or not isinstance(day, date)):
        raise TypeError(f"date is {day!r}, expected a datetime.date without a time")
    if day and accepted_at:
        raise ValueError("pass either date or accepted_at")
    accepted_us, deadline_us = (
        None if time is None else _convert_time(time) for time in (accepted_at, deadline)
    )
    return day.isoformat() if day else None, accepted_us, deadline_us, is_rejection_final


def _check_amount(amount: int) -> None:
    if isinstance(amount, bool) or not hasattr(amount, "__index__"):
        raise TypeError(f"amount is {amount!r}, expected an int of minor units")
    if not 0 < amount < 2**64:
        raise ValueError(f"amount is {amount}, expected 1 to 2^64 - 1")


def _convert_range(accounts: range) -> tuple[int, int]:
    if not accounts or accounts.step != 1:
        raise ValueError(f"accounts is {accounts}, expected a non-empty range with step 1")
    return accounts[0], accounts[-1]


def _encode_remittance(remittance: str | bytes) -> bytes:
    return remittance.encode() if isinstance(remittance, str) else remittance


class Client:
    """Signs requests, retries them, fails over between replicas and verifies every receipt.

    It is thread-safe, and its calls release the GIL while they wait. `replica` is tried first; it
    defaults to the key's bank if the genesis lists the key. Without `timeout_s`, a request waits
    until 15 s past its expiry and a read 10 s.

    It encrypts and decrypts remittances. The two key files default to those beside the key's file.

    It signs a transfer without a reference only with `allow_unreferenced`, which defaults to
    whether the environment has WULAN_ALLOW_UNREFERENCED=1.
    """

    def __init__(
        self,
        cluster: Cluster,
        key: Key,
        *,
        replica: int | None = None,
        timeout_s: float | None = None,
        reading_key_file: str | os.PathLike[str] | None = None,
        tag_key_file: str | os.PathLike[str] | None = None,
        allow_unreferenced: bool | None = None,
    ) -> None:
        if allow_unreferenced is None:
            allow_unreferenced = os.environ.get("WULAN_ALLOW_UNREFERENCED") == "1"
        self._allows_unreferenced = allow_unreferenced
        self._terminal = Terminal(cluster, key, replica, timeout_s, reading_key_file, tag_key_file)

    def sign_transfer(
        self,
        from_account: str,
        to_account: str,
        amount: int,
        remittance: str | bytes = b"",
        *,
        reference: str | None = None,
        date: date | None = None,
        accepted_at: datetime | None = None,
        deadline: datetime | None = None,
        is_rejection_final: bool = False,
    ) -> Request:
        """Sign a transfer of `amount` minor units.

        With a `reference`, the same payment settles once, however often and with whichever of the
        bank's keys it is signed. That holds for ever if each retry has the same `date`, or the same
        `accepted_at`, which makes it an instant payment; otherwise for 7 days by default. It does
        not settle after `deadline`. With `is_rejection_final`, retries get the first rejection.

        Without a reference, which needs the client's `allow_unreferenced`, store the request before
        submitting it, and never sign the payment again while its result is not final.
        """
        if reference is None and not self._allows_unreferenced:
            raise ValueError(
                "reference is None, so signing this payment again would pay again; pass its "
                "reference and date, or create the client with allow_unreferenced=True"
            )
        _check_amount(amount)
        data = _encode_remittance(remittance)
        terms = _convert_terms(date, accepted_at, deadline, is_rejection_final)
        return self._terminal.sign_transfer(
            from_account, to_account, amount, data, reference, terms
        )

    def sign_return(
        self,
        credit: Receipt,
        *,
        reason: str,
        reference: str,
        amount: int | None = None,
        remittance: str | bytes = b"",
        date: date | None = None,
        accepted_at: datetime | None = None,
        deadline: datetime | None = None,
        is_rejection_final: bool = False,
    ) -> Request:
        """Sign the return of `amount` minor units of `credit`, or of its whole amount.

        `reason` is an ISO 20022 code such as "AC04". `reference` is the return's own: the same
        return settles once, however often it is signed. `sign_transfer` describes the rest.
        """
        if amount is not None:
            _check_amount(amount)
        data = _encode_remittance(remittance)
        terms = _convert_terms(date, accepted_at, deadline, is_rejection_final)
        return self._terminal.sign_return(credit, amount, reason, reference, data, terms)

    def sign_recall(
        self,
        from_account: str,
        to_account: str,
        amount: int,
        remittance: str | bytes,
        *,
        reference: str,
        date: date | None = None,
        is_answer: bool = False,
    ) -> Request:
        """Sign a message that asks the bank of `to_account` to return a payment, or answers it.

        It moves nothing, and reaches both banks' feeds once for each `reference`.
        """
        _check_amount(amount)
        endpoints, data = (from_account, to_account, amount), _encode_remittance(remittance)
        terms = _convert_terms(date, None, None, False)
        return self._terminal.sign_recall(endpoints, reference, data, is_answer, terms)

    def sign_funding(
        self, account: str, amount: int, *, reference: str, is_defunding: bool = False
    ) -> Request:
        """Sign the settlement agent's order. It takes effect once for each `reference`."""
        _check_amount(amount)
        direction = "defund" if is_defunding else "fund"
        order = {"account": account, "amount": int(amount), "reference": reference}
        return self._terminal.sign_json(json.dumps({"funding": {"direction": direction, **order}}))

    def answer_reservations(
        self,
        *,
        accept: Iterable[tuple[int, int]] = (),
        decline: Mapping[tuple[int, int], str] | None = None,
    ) -> dict[tuple[int, int], Result]:
        """Answer reserved credits by their positions, and return each payment's final result.

        `decline` maps positions to ISO 20022 reasons such as "AC04". A payment that had ended
        before keeps its result, so the call can be repeated after RefusedError or TimeoutError.
        An open reservation of this bank's own debit is unchanged, and "unknown" with "reserved".
        """
        answers: dict[tuple[int, int], str | None] = dict.fromkeys(accept)
        for position, reason in (decline or {}).items():
            if not isinstance(reason, str):
                raise TypeError(f"the reason for {position} is {reason!r}, expected a str")
            if position in answers:
                raise ValueError(f"{position} is in both accept and decline")
            answers[position] = reason
        results = self._terminal.answer_reservations(list(answers.items()))
        return {
            position: Result(request_id, Status(status), code, receipt)
            for position, (request_id, (status, code, receipt)) in zip(
                answers, results, strict=True
            )
        }

    def read_liquidity(self, account_or_bank: str | int) -> Liquidity:
        """Read the verified balance, reservations and headroom. A read-only key suffices."""
        return parse_liquidity(*self._terminal.read_liquidity(account_or_bank))

    def read_agents(self) -> dict[str, str]:
        """Read the account of each BIC and clearing member id, on which f + 1 replicas agree."""
        return dict(self._terminal.read_agents())

    def read_currency(self) -> Currency | None:
        """Read the ledger's verified currency. None means that f + 1 replicas have none yet."""
        return self._terminal.read_currency()

    def submit_request(self, request: Request) -> Result:
        """Submit `request` and wait for its result. Repeating the call is safe at any age.

        If the payee's bank accepts its credits first, that includes the wait for its answer.
        """
        # Reading its bytes prevents a renewal, so a request that the caller has held back expires.
        request.to_bytes()
        return self.submit_requests([request])[0]

    def submit_requests(self, requests: Iterable[Request]) -> list[Result]:
        """Submit many requests at once, and return their results in the same order.

        They execute independently and in any order. A request expires 30 s after it is signed, so
        one that has waited is signed again when it is sent, unless its `id` or `to_bytes()` has
        been read, it is an administrative change, or its age nears its reference's window. Submit
        requests that you store in lists of up to about 100,000.
        """
        requests = list(requests)
        results = self._terminal.submit_requests(requests)
        return [
            Result(request.id, Status(status), code, receipt)
            for request, (status, code, receipt) in zip(requests, results, strict=True)
        ]

    def read_balance(self, account: str) -> Result:
        """Read a balance with a proof. If the result is settled, `receipt.balance` holds it."""
        return self.submit_request(self._terminal.sign_balance(account))

    def look_up(self, request_id: str) -> Result:
        """Find out what became of this bank's request, or read a credit to this bank."""
        canonical_id, (status, code, receipt) = self._terminal.look_up(request_id)
        return Result(canonical_id, Status(status), code, receipt)

    def read_reference_result(self, reference: str) -> ReferenceResult:
        """Find this bank's settlement or final rejection under `reference` in the retained history.

        f + 1 replicas agree on the result. It raises RefusedError or TimeoutError.
        """
        (status, code, receipt), position = self._terminal.look_up_reference(reference)
        return ReferenceResult(Status(status), code, receipt, position)

    def look_up_reference(self, reference: str) -> Receipt | None:
        """Like `read_reference_result`, but return only the receipt of a settlement.

        After None, a payment may still settle. It raises RefusedError if the receipt is pruned.
        """
        result = self.read_reference_result(reference)
        if result.status == Status.REJECTED or result.code == "unused_reference":
            return None
        if result.code == "reserved":
            return None
        if result.receipt is None:
            raise RefusedError("too_old", f"no replica has the receipt of reference {reference!r}")
        return result.receipt

    def read_reference_rules(self) -> ReferenceRules:
        """Read the ledger's time zone and this bank's lifetimes, on which f + 1 replicas agree."""
        return ReferenceRules(*self._terminal.read_reference_rules())

    def read_statement(
        self,
        account: str,
        start: tuple[int, int] = (0, 0),
        row_limit: int = 100,
        *,
        with_receipts: bool = True,
        with_remittances: bool = False,
    ) -> Page:
        """Read an account's debits and credits, each with its remittance and verified receipt.

        Without receipts, `with_remittances` keeps the verified remittances. No row is missing
        before the page's `next`. Like the other reads of history, it raises RefusedError or
        TimeoutError; and InvalidReceiptError for a row that its receipt refutes.
        """
        contents = (with_receipts, with_remittances)
        return create_page(*self._terminal.read_statement(account, start, row_limit, contents))

    def read_feed(
        self,
        bank: int,
        start: tuple[int, int] = (0, 0),
        row_limit: int = 100,
        *,
        with_receipts: bool = True,
        with_remittances: bool = False,
    ) -> Page:
        """Like `read_statement`, for all accounts of `bank`."""
        contents = (with_receipts, with_remittances)
        return create_page(*self._terminal.read_feed(bank, start, row_limit, contents))

    def stream_feed(
        self,
        bank: int,
        start: tuple[int, int] = (0, 0),
        row_limit: int = 10_000,
        *,
        follow: bool = True,
        with_receipts: bool = False,
        with_remittances: bool = True,
        with_events: bool = False,
    ) -> Iterator[Page]:
        """Yield the verified pages of `bank` from `start` on, without a gap or a repeated row.

        With `follow` it waits for new rows, also through outages. Otherwise it ends at the latest
        block. A page may have no rows. It reads at most 12 pages ahead of the caller.
        `with_events` adds reservations, releases, recalls, closes and alerts to `Page.events`.
        """
        contents = (with_receipts, with_remittances)
        stream = self._terminal.stream_feed(bank, start, row_limit, contents, follow, with_events)
        while page := stream.receive_page():
            yield create_page(*page)

    def refresh_keys(self) -> int:
        """Fetch the certified changes of the members' keys now, and return their total count."""
        return self._terminal.refresh_keys()

    def confirm_replacement(self, proposal_json: str, *, timeout_s: float = 30.0) -> None:
        """Wait until the keys of a submitted `replace-keys` proposal may be installed.

        After a `TimeoutError`, keep the old keys in use and call this again.
        """
        action = json.loads(proposal_json.removeprefix("\ufeff"))["proposal"]["action"]
        if "replace_keys" not in action:
            raise ValueError("proposal_json is not a proposal to replace keys")
        self._terminal.confirm_replacement(json.dumps(action["replace_keys"]), timeout_s)

    def read_net_positions(self, height: int | None = None) -> NetPositions:
        """Read the net positions after block `height` or the latest; f + 1 replicas agree."""
        return parse_net_positions(self._terminal.read_net_positions(height))

    def pay_message(
        self, path: str | os.PathLike[str], *, account_map: str | os.PathLike[str] | None = None
    ) -> MessageReport:
        """Pay the pacs.008, pacs.009 or pacs.004 at `path`, as `wulan transfer --file` does.

        A repeat pays nothing twice. After ValueError, RefusedError, SignerError or TimeoutError,
        this call has sent no payment.
        """
        with close_lock_after_forks(path):
            rows, *fields = self._terminal.pay_message(path, account_map)
        return MessageReport([TransactionResult(*row) for row in rows], *fields)

    def export_statement(
        self,
        account_or_bank: str | int,
        *,
        day: int | None = None,
        start: datetime | None = None,
        end: datetime | None = None,
        with_remittances: bool = True,
    ) -> Statement:
        """Read the verified and complete statement of an account such as "7-1042", or of a bank.

        Pass a closed business `day`, or the ledger times from `start` up to `end`, which is
        excluded and defaults to now. It raises RefusedError or TimeoutError.
        """
        period: int | tuple[int, int]
        if day is not None and start is None and end is None:
            period = day
        elif day is None and start is not None:
            period = _convert_time(start), _convert_time(end or datetime.now(timezone.utc))
        else:
            raise ValueError("pass either day, or start and optionally end")
        return self._terminal.export_statement(account_or_bank, period, with_remittances)

    def read_closed_day(self, day: int) -> ClosedDay:
        """Read the verified positions of `day`. This and the later methods need an admin key."""
        return self._terminal.read_closed_day(day)

    def sign_proposal(self, proposal_json: str, approval_jsons: Iterable[str]) -> Request:
        """Sign the submission of the files that `wulan admin propose` and `approve` wrote."""
        proposal, *approvals = [
            json.loads(text.removeprefix("\ufeff")) for text in [proposal_json, *approval_jsons]
        ]
        request = {"proposal": proposal["proposal"], "approvals": approvals}
        return self._terminal.sign_json(json.dumps({"consortium": request}))

    def sign_enrolment(
        self, enrolment: str, *, accounts: range | None = None, max_amount: int | None = None
    ) -> Request:
        """Sign an enrolment from `Key.request_enrolment` or `wulan admin approve-enrolment`.

        The key may read and debit the account numbers in `accounts`, by at most `max_amount` in
        one transfer. A `max_amount` of 0 makes it read-only. If you pass one of the two for a key
        that was enrolled before, the other limit stays as it is.
        """
        bounds = None if accounts is None else _convert_range(accounts)
        return self._terminal.sign_enrolment(enrolment, bounds, max_amount)

    def sign_acceptance_rule(
        self, accounts: range | None = range(2**32), *, timeout_s: float = 20.0
    ) -> Request:
        """Sign that other banks' credits to these account numbers need this bank's acceptance.

        With None, all credits settle at once again. `timeout_s` is from 1 to 300.
        """
        rule = None
        if accounts is not None:
            if not 1 <= timeout_s <= 300:
                raise ValueError(f"timeout_s is {timeout_s}, expected 1 to 300")
            first, last = _convert_range(accounts)
            timeout_us = round(timeout_s * 1e6)
            rule = {"first_account": first, "last_account": last, "timeout_us": timeout_us}
        return self._terminal.sign_json(json.dumps({"bank": {"set_acceptance": rule}}))

    def sign_alert_rules(self, rules: Iterable[AlertRule]) -> Request:
        """Sign the replacement of the thresholds whose crossings the bank's feed reports."""
        action = {"set_alert_rules": [format_rule(rule) for rule in rules]}
        return self._terminal.sign_json(json.dumps({"bank": action}))

    def sign_addresses(self, peer_address: str, client_address: str) -> Request:
        """Sign the move of the bank's replica. Each address is HOST:PORT."""
        return self._terminal.sign_addresses(peer_address, client_address)

    def sign_admin_payment_bar(self, approver: str) -> Request:
        """Sign the permanent bar on payments of the bank's admin keys.

        A terminal that pays then needs an enrolment that the public key `approver` has signed.
        """
        return self._terminal.sign_admin_payment_bar(approver)

    def list_terminals(self) -> list[TerminalRow]:
        """List the bank's terminal keys, on which f + 1 replicas agree."""
        rows = self._terminal.list_table("terminals")
        return [
            TerminalRow(key, is_revoked, range(first, last + 1), max_amount)
            for key, is_revoked, (first, last), max_amount in rows
        ]

    def list_accounts(self) -> list[AccountRow]:
        """List the bank's accounts, on which f + 1 replicas agree. Balances have no proof."""
        return [AccountRow(*row) for row in self._terminal.list_table("accounts")]

    def list_caps(self) -> list[CapRow]:
        """List each readable debit cap, on which f + 1 replicas agree, and net position."""
        return [CapRow(*row) for row in self._terminal.list_table("caps")]
