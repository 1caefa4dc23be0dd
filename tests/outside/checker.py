"""Runs every check on a record, and rejects a record that is too thin to prove anything."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise

from . import consortium_promises, payment_promises, promises
from .conditions import Conditions
from .genesis import PROTOCOLS
from .history import History
from .messages import Refusal
from .model import Ledger
from .operations import Proposal, ReadBalance, Transfer
from .receipts import OutcomeKind, Rejection
from .record import EventKind, Record

MINIMUM_COUNTS = {
    "settled": 30,
    "insufficient_funds": 5,
    "balance": 20,
    "conflict": 3,
    "too_early_refusals": 1,
    "retries_answered_twice": 5,
    "absence_proofs": 3,
    "found_at_another_replica": 30,
    "found_at_end": 30,
    "rows_sharing_a_block": 10,
    "statements": 6,
    "feed_pages": 20,
    "already_settled": 3,
    "reference_conflict": 3,
    "references_found": 3,
    "payment_expired": 1,
    "return_exceeds_original": 1,
    "repeated_returns": 1,
    "repeats_despite_rejection_cause": 3,
    "inconsistent_requests": 3,
    "remittances_from_third_parties": 10,
    "epochs": 3,
    "amount_limit_exceeded": 1,
    "key_changes": 1,
    "insufficient_approvals": 1,
    "revoked_key_refusals": 1,
    "closed_days": 3,
    "repeated_proposals": 3,
    "certified_statements": 6,
}
REPEAT_REJECTIONS = {Rejection.ACCOUNT_FROZEN, Rejection.NOT_AUTHORIZED}
"""The causes of a rejection that the workload creates for repeats on purpose."""
MAX_PRINTED_VIOLATIONS = 3


@dataclass(frozen=True)
class CheckResult:
    violations: dict[str, list[str]]
    """The messages of each check, by the name of its promise."""
    counts: Counter[str]

    def has_passed(self) -> bool:
        return not any(self.violations.values())

    def format_text(self) -> str:
        lines = [" ".join(f"{name}={count}" for name, count in self.counts.items())]
        for promise, messages in self.violations.items():
            lines.append(f"{promise}: {f'{len(messages)} violations' if messages else 'passed'}")
            lines += [f"  {message}" for message in messages[:MAX_PRINTED_VIOLATIONS]]
        return "\n".join([*lines, f"check={'passed' if self.has_passed() else 'failed'}"])


def count_new_key_signatures(history: History) -> int:
    return sum(
        history.genesis.members[signer].signing_key != keys.members[signer].signing_key
        for keys in history.genesis.retired_keys[-1:]
        for certificate in history.certificates
        if certificate.header.epoch > keys.last_epoch
        for signer, _ in certificate.signatures
    )


def count_evidence(history: History) -> Counter[str]:
    rows = history.rows
    saved_times = sorted(history.get_saved_at(row) for row in rows)
    rows_by_height = Counter(row.position.height for row in rows)
    expected_statements = promises.collect_statement_rows(history)
    counts = Counter(requests=len(history.requests))
    counts.update(row.entry.outcome.get_name() for row in rows)
    epochs = (history.conditions.summary or {}).get("epochs", [])
    modes = {epoch["epoch"]: epoch["replication"] for epoch in epochs if epoch["requests"]}
    ledger = Ledger(history.genesis)
    for row in rows:
        entry_replicas = history.get_replicas(row, EventKind.RECEIPT)
        final_replicas = history.get_replicas(row, EventKind.FINAL_RECEIPT)
        lookup_replicas = history.get_replicas(row, EventKind.LOOKUP_RECEIPT) | final_replicas
        is_missing = row.entry.is_execution() and not final_replicas
        counts["retries_answered_twice"] += len(entry_replicas) > 1
        counts["found_at_another_replica"] += bool(lookup_replicas - entry_replicas)
        counts["found_at_end"] += bool(final_replicas)
        counts["pruned_at_end"] += is_missing and history.is_pruned(row.entry.id)
        counts["rows_sharing_a_block"] += rows_by_height[row.position.height] > 1
        counts["references_found"] += bool(history.get_replicas(row, EventKind.REFERENCE_RECEIPT))
        if isinstance(row.entry.operation, Proposal):
            counts["repeated_proposals"] += row.entry.outcome.kind == OutcomeKind.ALREADY_APPLIED
        if isinstance(transfer := row.entry.operation, Transfer):
            sources = history.get_replicas(row, EventKind.FINAL_REMITTANCE)
            parties = {transfer.source.bank, transfer.target.bank}
            counts["remittances_from_payees"] += transfer.target.bank in sources
            counts["remittances_from_third_parties"] += bool(sources - parties)
            mode = modes.get(history.epochs[row.position.height])
            if mode and history.requests[row.entry.request_digest].root:
                counts[f"{mode}_remittances"] += bool(sources)
            proofs = history.get_replicas(row, EventKind.FINAL_INVALID_REMITTANCE)
            counts["invalid_remittance_proofs"] += bool(proofs)
            is_enrolled = row.entry.id.terminal in ledger.authorities
            if is_enrolled and row.entry.outcome.kind == OutcomeKind.ALREADY_SETTLED:
                counts["repeated_returns"] += transfer.original is not None
                causes = REPEAT_REJECTIONS.intersection(
                    ledger.find_rejections(row.entry, row.ledger_time)
                )
                counts["repeats_despite_rejection_cause"] += bool(causes)
        ledger.apply_row(row)
    probes = list(payment_promises.measure_probes(history))
    counts.update(
        inconsistent_requests=len(history.inconsistent_digests),
        probes=len(probes),
        served_banks=len({event.replica for event, latency_us in probes if latency_us}),
        slowest_probe_ms=max((latency_us or 0 for _, latency_us in probes), default=0) // 1000,
        key_changes=len(history.genesis.retired_keys),
        new_key_signatures=count_new_key_signatures(history),
        revoked_key_refusals=history.refusal_counts[Refusal.UNKNOWN_TERMINAL],
        closed_days=len(history.closed_days),
        certified_statements=sum(
            len(signers) > history.genesis.fault_limit
            for signers in history.summary_signers.values()
        ),
        too_early_refusals=history.refusal_counts[Refusal.TOO_EARLY],
        absence_proofs=sum(map(history.is_proven_absent, history.absence_signers)),
        statements=sum(bool(statement.rows) for statement in history.statements),
        feed_pages=len(history.feed_reads),
        partial_feed_blocks=sum(bool(read.page.leading.rows) for read in history.feed_reads),
        block_proofs=sum(bool(read.page.anchor_proof) for read in history.feed_reads),
        full_statements=sum(
            statement.rows == expected_statements.get(statement.account)
            for statement in history.statements
        ),
        invalid_replies=len(history.invalid_replies),
        headers=len(history.headers),
        epochs=len({header.epoch for header in history.headers}),
        protocols=len({header.protocol for header in history.headers}),
        longest_gap_ms=max((end - start for start, end in pairwise(saved_times)), default=0)
        // 1000,
    )
    counts.update(f"{fault.kind}_faults" for fault in history.conditions.faults)
    counts.update(f"{mode}_epochs" for mode in modes.values() if mode)
    return counts


def check_coverage(history: History, counts: Counter[str]) -> Iterator[str]:
    """The record has enough of each kind of evidence, and the fate of every request."""
    minimum_counts = MINIMUM_COUNTS | {
        "protocols": len(PROTOCOLS) if history.genesis.policy == "rotate" else 1,
        "new_key_signatures": counts["replace_keys_faults"],
        "served_banks": len(history.genesis.members) - len(history.byzantine_members),
    }
    if history.conditions.summary is not None:
        minimum_counts |= {f"{mode}_epochs": 3 for mode in ("full", "coded")}
        minimum_counts |= {f"{mode}_remittances": 10 for mode in ("full", "coded")}
    for name, minimum in minimum_counts.items():
        if counts[name] < minimum:
            yield f"{name}={counts[name]} is below the minimum of {minimum}"
    if len(history.byzantine_members) > history.genesis.fault_limit:
        yield f"the Byzantine members {sorted(history.byzantine_members)} are more than f"
    last_ledger_time = max((header.ledger_time for header in history.headers), default=0)
    answered_digests = {row.entry.request_digest for row in history.rows}
    for digest, request in history.requests.items():
        is_valid_yet = (
            request.id.created_at - history.genesis.validity_before_us <= last_ledger_time
        )
        is_resolved = request.id in history.executions or history.is_proven_absent(request.id)
        if is_valid_yet and not is_resolved and digest not in answered_digests:
            yield f"request {digest.hex()[:12]} has neither a receipt nor f + 1 absences"
    # An execution that no receipt shows is detected by a later balance.
    unread_accounts = set(promises.collect_statement_rows(history))
    for row in reversed(history.rows):
        if isinstance(row.entry.operation, ReadBalance):
            unread_accounts.discard(row.entry.operation.account)
        elif row.entry.is_execution():
            break
    if unread_accounts:
        yield f"{len(unread_accounts)} accounts have no balance read after the last transfer"


def check_record(record: Record, conditions: Conditions) -> CheckResult:
    history = History(record, conditions)
    counts = count_evidence(history)
    checks = {
        "signatures": promises.check_signatures(history),
        "durability": promises.check_durability(history),
        "linearizability": promises.check_linearizability(history),
        "single_execution": promises.check_single_execution(history),
        "finality": promises.check_finality(history),
        "headers": promises.check_headers(history),
        "feeds": promises.check_feeds(history),
        "references": payment_promises.check_references(history),
        "repeats": payment_promises.check_repeats(history),
        "returns": payment_promises.check_returns(history),
        "encodings": payment_promises.check_encodings(history),
        "remittances": payment_promises.check_remittances(history),
        "service": payment_promises.check_service(history),
        "key_changes": consortium_promises.check_key_changes(history),
        "days": consortium_promises.check_days(history),
        "audit": promises.check_audits(history),
        "lab": promises.check_lab(history),
        "coverage": check_coverage(history, counts),
    }
    return CheckResult({promise: list(messages) for promise, messages in checks.items()}, counts)
