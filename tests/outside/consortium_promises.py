"""The promises about key replacement and business days. Each yields every violation."""

from collections.abc import Iterator

from .days import compute_summary
from .history import History
from .operations import CloseDay, ReplaceKeys
from .promises import collect_statement_rows, describe_row


def check_key_changes(history: History) -> Iterator[str]:
    """Each replacement is certified, and nothing else changes a member's keys.

    `linearizability` covers what a retired admin key does, and `signatures` a retired signing key.
    """
    genesis = history.genesis
    expected_keys = [member.get_keys() for member in genesis.first_members]
    for action, _ in history.list_applied_actions(ReplaceKeys):
        successors = {key.old_key: key.key for key in (action.admin_key, *action.replica_keys)}
        expected_keys[action.bank] = [
            successors.get(key, key) for key in expected_keys[action.bank]
        ]
    for bank, member in enumerate(genesis.members):
        if member.get_keys() != expected_keys[bank]:
            yield f"the certified keys of bank {bank} do not follow from its applied replacements"


def check_days(history: History) -> Iterator[str]:
    """Positions sum to zero, and each summary of a correct member matches the receipts."""
    for closed_day in history.closed_days.values():
        if total := sum(closed_day.positions):
            yield f"the certified positions of day {closed_day.day} sum to {total}"
    closing_heights = {0: 0}
    for action, row in history.list_applied_actions(CloseDay):
        if action.day in closing_heights:
            yield f"{describe_row(row)} closes day {action.day} again"
        closing_heights.setdefault(action.day, row.position.height)
    rows_by_account = collect_statement_rows(history)
    for summary, signers in history.summary_signers.items():
        account, day = summary.account, summary.day
        heights = closing_heights.get(day - 1, 0), closing_heights.get(day, 0)
        expected = compute_summary(account, day, heights, rows_by_account.get(account, ()))
        if summary != expected and (correct_signers := signers - history.byzantine_members):
            yield f"correct members {sorted(correct_signers)} signed {summary}, expected {expected}"
