"""A sequential ledger, for the accounts and terminals that the record itself creates."""

from .genesis import Genesis
from .operations import (
    Account,
    EnrolTerminal,
    Issue,
    OpenAccount,
    Proposal,
    ReadBalance,
    RequestId,
    SetFrozen,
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
    Position,
    Rejection,
    encode_position,
)


class Ledger:
    """Administrative operations in the workload are all valid, so they must be applied.

    A record is too short for a reference to expire or for a table to fill.
    """

    def __init__(self, genesis: Genesis) -> None:
        self.genesis = genesis
        self.key_banks = {member.admin_key: bank for bank, member in enumerate(genesis.members)}
        self.balances: dict[Account, int] = {}
        self.frozen_accounts: set[Account] = set()
        self.executed_digests: dict[RequestId, bytes] = {}
        self.settlements: dict[tuple[int, bytes], tuple[Transfer, Position]] = {}

    def predict_outcomes(self, entry: Entry, ledger_time: int) -> set[Outcome]:
        """Returns the outcomes that `entry` may have. An empty set forbids the entry."""
        if ledger_time < entry.id.created_at - self.genesis.validity_before_us:
            return set()
        if entry.id in self.executed_digests:
            is_retry = self.executed_digests[entry.id] == entry.request_digest
            return set() if is_retry else {CONFLICT}
        if ledger_time > entry.id.created_at + self.genesis.validity_after_us:
            return {EXPIRED}
        if outcome := self.find_reference_outcome(entry):
            return {outcome}
        if rejections := self.find_rejections(entry):
            return {Outcome(OutcomeKind.REJECTED, rejection) for rejection in rejections}
        match entry.operation:
            case Transfer():
                return {SETTLED}
            case ReadBalance(account):
                return {Outcome(OutcomeKind.BALANCE, self.balances[account])}
            case _:
                return {APPLIED}

    def find_reference_outcome(self, entry: Entry) -> Outcome | None:
        """Returns the outcome of a transfer whose reference its bank has settled."""
        transfer, bank = entry.operation, self.key_banks.get(entry.id.terminal)
        if not isinstance(transfer, Transfer) or transfer.source.bank != bank:
            return None
        if (key := (transfer.source.bank, transfer.reference)) not in self.settlements:
            return None
        first_transfer, position = self.settlements[key]
        if transfer != first_transfer:
            return Outcome(OutcomeKind.REJECTED, Rejection.REFERENCE_CONFLICT)
        value = int.from_bytes(encode_position(position), "little")
        return Outcome(OutcomeKind.ALREADY_SETTLED, value)

    def find_rejections(self, entry: Entry) -> list[Rejection]:
        bank = self.key_banks.get(entry.id.terminal)
        conditions = {}
        match entry.operation:
            case Transfer(source, target, amount):
                conditions = {
                    Rejection.NOT_AUTHORIZED: bank != source.bank,
                    Rejection.INVALID_AMOUNT: amount == 0,
                    Rejection.SAME_ACCOUNT: source == target,
                    Rejection.UNKNOWN_ACCOUNT: not {source, target} <= self.balances.keys(),
                    Rejection.ACCOUNT_FROZEN: bool({source, target} & self.frozen_accounts),
                    Rejection.INSUFFICIENT_FUNDS: amount > self.balances.get(source, 0),
                }
            case ReadBalance(account):
                conditions = {
                    Rejection.NOT_AUTHORIZED: bank != account.bank,
                    Rejection.UNKNOWN_ACCOUNT: account not in self.balances,
                }
        return [rejection for rejection, applies in conditions.items() if applies]

    def apply_entry(self, entry: Entry, position: Position) -> None:
        """Applies the recorded outcome, so that one wrong outcome is reported only once."""
        if entry.is_execution():
            self.executed_digests.setdefault(entry.id, entry.request_digest)
        if entry.outcome not in (SETTLED, APPLIED):
            return
        match entry.operation:
            case Transfer(source, target, amount, reference):
                if reference:
                    self.settlements[source.bank, reference] = entry.operation, position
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
            case EnrolTerminal(_, key):
                self.key_banks[key] = self.key_banks[entry.id.terminal]

    def credit_account(self, account: Account, amount: int) -> None:
        self.balances[account] = self.balances.get(account, 0) + amount
