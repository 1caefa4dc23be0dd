"""One check for each promise. Each yields a message for every violation."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from .genesis import PROTOCOLS
from .history import History
from .model import Ledger
from .operations import Account, CloseDay, Issue, Proposal, Transfer
from .receipts import APPLIED, SETTLED, Header, Row, compute_header_digest
from .record import EventKind


def describe_row(row: Row) -> str:
    entry, (height, index) = row.entry, row.position
    digest_prefix = entry.request_digest.hex()[:12]
    return f"request {digest_prefix} ({entry.outcome.get_name()} at {height}.{index})"


def check_signatures(history: History) -> Iterator[str]:
    """Every accepted reply has its proof, and only a Byzantine member sends one without."""
    for event, error in history.invalid_replies:
        if event.is_accepted:
            yield f"the client accepted an invalid reply of replica {event.replica}: {error}"
        elif event.replica not in history.byzantine_members:
            yield f"correct replica {event.replica} sent an invalid reply: {error}"


def check_durability(history: History) -> Iterator[str]:
    """A saved request keeps its position, and is still there at the end."""
    for row, next_row in pairwise(history.rows):
        if row.position == next_row.position:
            yield f"{describe_row(row)} shares its position with {describe_row(next_row)}"
    for request_id, rows in history.executions.items():
        row = min(rows, key=history.get_saved_at)
        if history.get_replicas(row, EventKind.FINAL_RECEIPT):
            continue
        if not history.is_pruned(request_id):
            yield f"{describe_row(row)} is lost or moved: no final lookup found it there"
    yield from check_statements(history)


def collect_statement_rows(history: History) -> dict[Account, tuple[Row, ...]]:
    rows: dict[Account, list[Row]] = defaultdict(list)
    for row in history.rows:
        match row.entry.operation:
            case Transfer(source, target) if row.entry.outcome == SETTLED:
                rows[source].append(row)
                rows[target].append(row)
            case Proposal(Issue(account)) if row.entry.outcome == APPLIED:
                rows[account].append(row)
    return {account: tuple(account_rows) for account, account_rows in rows.items()}


def check_statements(history: History) -> Iterator[str]:
    """A correct replica may have pruned old rows or lack new ones, but has no gap or extra row."""
    rows_by_account = collect_statement_rows(history)
    for statement in history.statements:
        if statement.replica in history.byzantine_members or not statement.rows:
            continue
        expected_rows = rows_by_account.get(statement.account, ())
        start = sum(row.position < statement.rows[0].position for row in expected_rows)
        if statement.rows != expected_rows[start : start + len(statement.rows)]:
            yield (
                f"replica {statement.replica}'s statement of {statement.account} differs from the "
                f"receipts: {len(statement.rows)} rows from {statement.rows[0].position}, "
                f"expected up to {len(expected_rows) - start}"
            )


def is_feed_row(row: Row, bank: int) -> bool:
    match row.entry.operation:
        case Transfer(source, target):
            return bank in (source.bank, target.bank)
        case Proposal(Issue(account)):
            return account.bank == bank
        case Proposal(CloseDay()):
            return True
    return False


def check_feeds(history: History) -> Iterator[str]:
    """A page with a valid proof has exactly the rows of the receipts, whoever sent it."""
    bank_rows: dict[int, set[Row]] = defaultdict(set)
    for account, rows in collect_statement_rows(history).items():
        bank_rows[account.bank].update(rows)
    closes = {row for _, row in history.list_applied_actions(CloseDay)}
    for replica, bank, start, page in history.feed_reads:
        end = page.get_end()
        for row in page.list_rows():
            if not is_feed_row(row, bank):
                yield f"replica {replica}'s feed of bank {bank} has the foreign {describe_row(row)}"
        # The other rows are the lab's load.
        own_rows = {row for row in page.list_rows() if row.entry.request_digest in history.requests}
        if own_rows != {row for row in bank_rows[bank] | closes if start <= row.position < end}:
            yield f"replica {replica}'s feed of bank {bank} differs from the receipts at {start}"


def check_linearizability(history: History) -> Iterator[str]:
    """The order of positions explains every outcome, and respects real time."""
    ledger = Ledger(history.genesis)
    for row in history.rows:
        expected_outcomes = ledger.predict_outcomes(row.entry, row.ledger_time)
        if row.entry.outcome not in expected_outcomes:
            yield (
                f"{describe_row(row)} has {row.entry.outcome}, "
                f"but the model allows {sorted(expected_outcomes) or 'no entry'}"
            )
        ledger.apply_row(row)
    last_sent_at, last_sent_row = 0, None
    for row in history.rows:
        if last_sent_row is not None and history.get_saved_at(row) < last_sent_at:
            yield f"{describe_row(row)} was saved before {describe_row(last_sent_row)} was sent"
        sent_at = history.first_sent_at[row.entry.request_digest]
        if sent_at > last_sent_at:
            last_sent_at, last_sent_row = sent_at, row


def check_single_execution(history: History) -> Iterator[str]:
    """A request id is consumed at one position."""
    for rows in history.executions.values():
        if len(rows) > 1:
            yield f"one id executed {len(rows)} times: {', '.join(map(describe_row, rows))}"


def check_finality(history: History) -> Iterator[str]:
    """No reply contradicts a rejection, and no execution contradicts a correct member's absence."""
    rows_by_digest: dict[bytes, list[Row]] = defaultdict(list)
    for row in history.rows:
        rows_by_digest[row.entry.request_digest].append(row)
    for rows in rows_by_digest.values():
        outcomes = {row.entry.outcome for row in rows}
        if len(outcomes) > 1 and any(row.entry.is_execution() for row in rows):
            yield f"contradicting outcomes: {', '.join(map(describe_row, rows))}"
    for request_id, rows in history.executions.items():
        if signers := history.absence_signers[request_id] - history.byzantine_members:
            yield f"correct members {sorted(signers)} signed the absence of {describe_row(rows[0])}"


def check_headers(history: History) -> Iterator[str]:
    """The certified headers lie on one chain, with one protocol in each epoch."""
    headers = sorted(history.headers, key=lambda header: header.height)
    for header, next_header in pairwise(headers):
        if error := find_chain_error(history, header, next_header):
            yield f"heights {header.height} and {next_header.height}: {error}"
    policy = history.genesis.policy
    if policy.startswith("fixed:"):
        name = policy.split(":")[1].removesuffix("-wait")
        if any(header.protocol != PROTOCOLS.index(name) for header in headers):
            yield f"a header's protocol contradicts the policy {policy}"


def find_chain_error(history: History, header: Header, later: Header) -> str | None:
    distance = later.height - header.height
    if distance == 0:
        return "two headers at one height"
    if later.epoch == header.epoch and later.protocol != header.protocol:
        return f"two protocols in epoch {header.epoch}"
    if (later.epoch, later.slot) <= (header.epoch, header.slot):
        return "the epoch and slot do not increase"
    if later.ledger_time < header.ledger_time:
        return "ledger time decreases"
    if header.ends_epoch and later.epoch == header.epoch:
        return f"epoch {header.epoch} continues after its last block"
    if distance == 1 and later.epoch != header.epoch + header.ends_epoch:
        return "the epoch changes without ends_epoch"
    if distance == 1 and later.parent != compute_header_digest(history.genesis, header):
        return "parent is not the digest of the previous header"
    return None


def check_audits(history: History) -> Iterator[str]:
    """No audit finds a fault, and one covers every decision up to the last receipt.

    A replica that was wiped or has pruned lacks blocks. Its audit proves nothing.
    """
    last_height = max((header.height for header in history.headers), default=0)
    last_epoch = max((header.epoch for header in history.headers), default=0)
    audits, is_covered = history.conditions.audits, False
    for name, audit in audits.items():
        if audit.get("status") == "passed":
            is_covered |= (
                audit["last_height"] >= last_height and audit["decision_count"] >= last_epoch
            )
        elif audit.get("status") != "incomplete":
            yield f"{name}: {audit}"
    if not is_covered:
        yield f"none of {len(audits)} audits passed up to height {last_height}, epoch {last_epoch}"


def check_lab(history: History) -> Iterator[str]:
    """The lab's own checker, which covers all other traffic, found no violation."""
    summary = history.conditions.summary
    if summary is not None and not summary["check"]["passed"]:
        yield from summary["check"]["violations"] or ["the lab's check did not pass"]
