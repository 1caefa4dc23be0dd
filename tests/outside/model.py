"""A sequential ledger, for the accounts and terminals that the record itself creates."""

from collections import Counter
from datetime import UTC, datetime
from typing import NamedTuple

from .genesis import Genesis
from .operations import (
    Account,
    CloseDay,
    EnrolTerminal,
    Issue,
    OpenAccount,
    Permissions,
    Proposal,
    ReadBalance,
    ReplaceKeys,
    RequestId,
    SetFrozen,
    Terms,
    Transfer,
)
from .receipts import (
    APPLIED,
    CONFLICT,
    EXPIRED,
    SETTLED,
    Entry,
    Outcome,
    OutcomeKind,
    Rejection,
    Row,
    create_repeat_outcome,
)

DAY_US = 86_400_000_000
STANDARD_LIFETIME_US = 7 * DAY_US
INSTANT_LIFETIME_US = 900_000_000
MAX_DATE_LEAD_US = 10_000_000


def find_date_rejection(terms: Terms, ledger_time: int) -> Rejection | None:
    """The ledger has the default lifetimes and time zone."""
    if terms.day is not None:
        midnight = datetime.strptime(str(terms.day), "%Y%m%d").replace(tzinfo=UTC)
        start, length = int(midnight.timestamp()) * 10**6, DAY_US - 1 + STANDARD_LIFETIME_US
    elif terms.accepted_at is not None:
        start, length = terms.accepted_at, INSTANT_LIFETIME_US
    else:
        return None
    if ledger_time > start + length:
        return Rejection.PAYMENT_EXPIRED
    return Rejection.PAYMENT_POSTDATED if start > ledger_time + MAX_DATE_LEAD_US else None


class Authority(NamedTuple):
    bank: int
    permissions: Permissions = Permissions()
    enrolled_at: int = 0

    def covers_account(self, account: Account) -> bool:
        first_account, last_account, _ = self.permissions
        return account.bank == self.bank and first_account <= account.number <= last_account

    def may_debit(self, account: Account) -> bool:
        return self.covers_account(account) and self.permissions.max_amount > 0


class Ledger:
    """The workload's bank actions are all valid, so they must be applied unless superseded.

    No return window ends, no table fills, and no reference returns with a new date.
    """

    def __init__(self, genesis: Genesis) -> None:
        self.genesis = genesis
        self.admin_keys = [member.admin_key for member in genesis.first_members]
        self.authorities = {key: Authority(bank) for bank, key in enumerate(self.admin_keys)}
        self.open_day = 1
        self.applied_proposals: set[bytes] = set()
        self.balances: dict[Account, int] = {}
        self.frozen_accounts: set[Account] = set()
        self.freeze_times: dict[tuple[bytes, Account], int] = {}
        self.executed_digests: dict[RequestId, bytes] = {}
        self.verdicts: dict[tuple[int, bytes], tuple[Transfer, Outcome]] = {}
        self.returned_amounts: Counter[tuple[int, int]] = Counter()

    def predict_outcomes(self, entry: Entry, ledger_time: int) -> set[Outcome]:
        """Returns the outcomes that `entry` may have. An empty set forbids the entry."""
        if ledger_time < entry.id.created_at - self.genesis.validity_before_us:
            return set()
        if entry.id in self.executed_digests:
            is_retry = self.executed_digests[entry.id] == entry.request_digest
            return set() if is_retry else {CONFLICT}
        if ledger_time > entry.id.created_at + self.genesis.validity_after_us:
            return {EXPIRED}
        if entry.id.terminal not in self.authorities:
            return set()
        if outcome := self.find_reference_outcome(entry, ledger_time):
            return {outcome}
        if isinstance(entry.operation, Proposal) and self.is_applied(entry.operation):
            return {Outcome(OutcomeKind.ALREADY_APPLIED)}
        if rejections := self.find_rejections(entry, ledger_time):
            match entry.operation:
                case SetFrozen(account, value) if value == (account in self.frozen_accounts):
                    return {Outcome(OutcomeKind.ALREADY_APPLIED)}
            return {Outcome(OutcomeKind.REJECTED, rejection) for rejection in rejections}
        match entry.operation:
            case Transfer():
                return {SETTLED}
            case ReadBalance(account):
                return {Outcome(OutcomeKind.BALANCE, self.balances[account])}
            case _:
                return {APPLIED}

    def is_applied(self, proposal: Proposal) -> bool:
        if isinstance(proposal.action, CloseDay):
            return 1 <= proposal.action.day < self.open_day
        return proposal.encode_body() in self.applied_proposals

    def exceeds_original(self, transfer: Transfer) -> bool:
        if (original := transfer.original) is None:
            return False
        return self.returned_amounts[original[:2]] + transfer.amount > original.amount

    def find_reference_outcome(self, entry: Entry, ledger_time: int) -> Outcome | None:
        """Returns the outcome of a transfer that its date or its reference decides."""
        transfer, authority = entry.operation, self.authorities[entry.id.terminal]
        if not isinstance(transfer, Transfer) or authority.bank != transfer.source.bank:
            return None
        if rejection := find_date_rejection(transfer.terms, ledger_time):
            return Outcome(OutcomeKind.REJECTED, rejection)
        if (key := transfer.get_reference_key()) not in self.verdicts:
            return None
        first_transfer, outcome = self.verdicts[key]
        if not transfer.has_content_of(first_transfer):
            conflict = Outcome(OutcomeKind.REJECTED, Rejection.REFERENCE_CONFLICT)
            return conflict if authority.may_debit(transfer.source) else None
        is_settled = outcome.kind == OutcomeKind.ALREADY_SETTLED
        return outcome if is_settled or authority.covers_account(transfer.source) else None

    def find_rejections(self, entry: Entry, ledger_time: int) -> list[Rejection]:
        authority = self.authorities[entry.id.terminal]
        conditions = {}
        match entry.operation:
            case Transfer(source, target, amount, terms=Terms(deadline=deadline)):
                conditions = {
                    Rejection.NOT_AUTHORIZED: not authority.may_debit(source),
                    Rejection.AMOUNT_LIMIT_EXCEEDED: amount > authority.permissions.max_amount,
                    Rejection.RETURN_EXCEEDS_ORIGINAL: self.exceeds_original(entry.operation),
                    Rejection.DEADLINE_PASSED: deadline is not None and deadline < ledger_time,
                    Rejection.INVALID_AMOUNT: amount == 0,
                    Rejection.SAME_ACCOUNT: source == target,
                    Rejection.UNKNOWN_ACCOUNT: not {source, target} <= self.balances.keys(),
                    Rejection.ACCOUNT_FROZEN: bool({source, target} & self.frozen_accounts),
                    Rejection.INSUFFICIENT_FUNDS: amount > self.balances.get(source, 0),
                }
            case ReadBalance(account):
                conditions = {
                    Rejection.NOT_AUTHORIZED: not authority.covers_account(account),
                    Rejection.UNKNOWN_ACCOUNT: account not in self.balances,
                }
            case SetFrozen(account):
                latest_time = self.freeze_times.get((entry.id.terminal, account), 0)
                conditions = {Rejection.SUPERSEDED: entry.id.created_at < latest_time}
            case Proposal(action, approvals=approvals):
                approvers = {approval[:32] for approval in approvals}.intersection(self.admin_keys)
                is_approved = len(approvers) >= self.genesis.quorum_size
                conditions = {Rejection.INSUFFICIENT_APPROVALS: not is_approved}
                if isinstance(action, CloseDay):
                    conditions[Rejection.WRONG_DAY] = action.day != self.open_day
                    conditions[Rejection.CLOSE_TOO_EARLY] = ledger_time < action.not_before
        return [rejection for rejection, applies in conditions.items() if applies]

    def apply_row(self, row: Row) -> None:
        """Applies the recorded outcome, so that one wrong outcome is reported only once."""
        entry, position = row.entry, row.position
        if entry.is_execution():
            self.executed_digests.setdefault(entry.id, entry.request_digest)
        if entry.is_final_rejection():
            verdict = entry.operation, entry.outcome
            self.verdicts.setdefault(entry.operation.get_reference_key(), verdict)
        if entry.outcome not in (SETTLED, APPLIED):
            return
        if isinstance(entry.operation, Proposal):
            self.applied_proposals.add(entry.operation.encode_body())
        if isinstance(entry.operation, SetFrozen):
            self.freeze_times[entry.id.terminal, entry.operation.account] = entry.id.created_at
        match entry.operation:
            case Transfer(source, target, amount, reference):
                if reference:
                    verdict = entry.operation, create_repeat_outcome(position)
                    self.verdicts[source.bank, reference] = verdict
                if original := entry.operation.original:
                    self.returned_amounts[original[:2]] += amount
                self.credit_account(source, -amount)
                self.credit_account(target, amount)
            case Proposal(Issue(account, amount)):
                self.credit_account(account, amount)
            case OpenAccount(account):
                self.credit_account(account, 0)
            case SetFrozen(account, True):
                self.frozen_accounts.add(account)
            case SetFrozen(account, False):
                self.frozen_accounts.discard(account)
            case EnrolTerminal(bank, key, _, permissions):
                permissions = permissions or Permissions()
                self.authorities[key] = Authority(bank, permissions, row.ledger_time)
            case Proposal(CloseDay(day)):
                self.open_day = day + 1
            case Proposal(ReplaceKeys(bank, admin_key, revoke_terminals_from)):
                self.authorities = {
                    key: authority
                    for key, authority in self.authorities.items()
                    if key != admin_key.old_key
                    and (authority.bank != bank or authority.enrolled_at < revoke_terminals_from)
                }
                self.authorities[admin_key.key] = Authority(bank)
                self.admin_keys[bank] = admin_key.key

    def credit_account(self, account: Account, amount: int) -> None:
        self.balances[account] = self.balances.get(account, 0) + amount
