"""The checker rejects a tampered record of a repeat, a return or an inconsistent encoding."""

from dataclasses import dataclass, replace

import pytest

from .client import add_reference, create_remittance
from .coding import commit_shards, compute_node, compute_salt, encode_shards
from .conftest import BYZANTINE_MEMBERS
from .encoding import derive_lab_signer, encode_bytes
from .model import INSTANT_LIFETIME_US
from .operations import (
    Request,
    RequestId,
    Terms,
    Transfer,
    encode_operation,
    encode_request_id,
    sign_request,
)
from .promises import collect_statement_rows
from .receipts import (
    SETTLED,
    Entry,
    Outcome,
    OutcomeKind,
    Position,
    Receipt,
    Rejection,
    create_original,
    create_repeat_outcome,
    encode_receipt,
)
from .record import EventKind
from .tampering import CORRECT_REPLICA, TamperedRun

FROZEN = Outcome(OutcomeKind.REJECTED, Rejection.ACCOUNT_FROZEN)
BYZANTINE_REPLICA = min(BYZANTINE_MEMBERS)
REFERENCE = b"INV-1"


def create_payment(tampered: TamperedRun) -> Transfer:
    source, target, *_ = sorted(collect_statement_rows(tampered.history))
    return add_reference(Transfer(source, target, 10), REFERENCE)


def append_transfer(tampered: TamperedRun, transfer: Transfer, outcome: Outcome) -> Receipt:
    # The age makes the request id unique.
    entry = tampered.append_request(transfer, outcome, age_us=len(tampered.events))
    return tampered.append_receipt(entry)


def create_return(tampered: TamperedRun, credit: Receipt, amount: int) -> Transfer:
    payment, original = credit.proof.entry.operation, create_original(tampered.genesis, credit)
    transfer = Transfer(payment.target, payment.source, amount, reason=b"AC04", original=original)
    return add_reference(transfer, b"RET-%d" % amount)


@pytest.mark.parametrize("outcome", [FROZEN, SETTLED, create_repeat_outcome(Position(1, 0))])
def test_rejects_contradicting_answer_to_a_repeat(tampered: TamperedRun, outcome: Outcome) -> None:
    payment = create_payment(tampered)
    position = append_transfer(tampered, payment, SETTLED).get_position()
    append_transfer(tampered, payment, create_repeat_outcome(position))
    assert tampered.find_violations("repeats") == ""
    append_transfer(tampered, payment, outcome)
    assert "contradicts" in tampered.find_violations("repeats")


@pytest.mark.parametrize("outcome", [FROZEN, SETTLED])
def test_rejects_verdict_on_an_expired_payment(tampered: TamperedRun, outcome: Outcome) -> None:
    terms = Terms(accepted_at=tampered.last_header.ledger_time - 2 * INSTANT_LIFETIME_US)
    payment = replace(create_payment(tampered), terms=terms)
    append_transfer(tampered, payment, Outcome(OutcomeKind.REJECTED, Rejection.PAYMENT_EXPIRED))
    assert tampered.find_violations("repeats") == ""
    append_transfer(tampered, payment, outcome)
    assert "outside its lifetime" in tampered.find_violations("repeats")


def test_rejects_settlement_after_a_final_rejection(tampered: TamperedRun) -> None:
    payment, late = (
        create_payment(tampered),
        Outcome(OutcomeKind.REJECTED, Rejection.DEADLINE_PASSED),
    )
    append_transfer(
        tampered, replace(payment, terms=Terms(deadline=0, is_rejection_final=True)), late
    )
    append_transfer(tampered, payment, late)
    assert tampered.find_violations("linearizability") == ""
    append_transfer(tampered, payment, SETTLED)
    assert "DEADLINE_PASSED" in tampered.find_violations("linearizability")


def test_rejects_unpaid_reference_reported_as_settled(tampered: TamperedRun) -> None:
    payment = create_payment(tampered)
    position = append_transfer(tampered, payment, FROZEN).get_position()
    append_transfer(tampered, payment, create_repeat_outcome(position))
    assert "repeats no earlier settlement" in tampered.find_violations("repeats")


def test_rejects_second_settlement_of_a_partial_return(tampered: TamperedRun) -> None:
    credit = append_transfer(tampered, create_payment(tampered), SETTLED)
    for _ in range(2):
        append_transfer(tampered, create_return(tampered, credit, 3), SETTLED)
    assert "b'RET-3' of bank 0 paid 2 times" in tampered.find_violations("references")


def test_rejects_returns_above_the_credit(tampered: TamperedRun) -> None:
    credit = append_transfer(tampered, create_payment(tampered), SETTLED)
    append_transfer(tampered, create_return(tampered, credit, 10), SETTLED)
    assert tampered.find_violations("returns") == ""
    append_transfer(tampered, create_return(tampered, credit, 1), SETTLED)
    assert "a total of 11 of 10" in tampered.find_violations("returns")


def test_rejects_return_to_another_account(tampered: TamperedRun) -> None:
    credit = append_transfer(tampered, create_payment(tampered), SETTLED)
    target = max(collect_statement_rows(tampered.history))
    append_transfer(tampered, replace(create_return(tampered, credit, 1), target=target), SETTLED)
    assert "reverses no settled transfer" in tampered.find_violations("returns")


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


@dataclass
class CodedTransfer:
    tampered: TamperedRun
    request: Request
    receipt: Receipt
    salt: bytes
    shards: list[bytes]

    def append_answer(self, kind: EventKind, content: bytes) -> None:
        self.tampered.append_event(kind, encode_receipt(self.receipt) + encode_bytes(content))

    def append_fault_proof(self, indexes: tuple[int, ...]) -> None:
        """Without `indexes`, the proof has the whole remittance."""
        request = self.request
        record = bytes([4, 0, 3 if indexes else 1]) + request.id.terminal
        record += encode_varint(2 * request.id.created_at - 1) + encode_operation(request.operation)
        record += self.tampered.genesis.cluster_id + encode_varint(len(request.remittance))
        record += request.encoding[-64:] + (b"" if indexes else request.root + request.remittance)
        for index in indexes:
            siblings = (4 + index) ^ 1, (4 + index) // 2 ^ 1
            record += bytes([index]) + self.shards[index]
            record += b"".join(compute_node(self.salt, self.shards, node) for node in siblings)
        self.append_answer(EventKind.FINAL_INVALID_REMITTANCE, record)


def settle_coded_transfer(
    tampered: TamperedRun, is_consistent: bool = False, replica: int = BYZANTINE_REPLICA
) -> CodedTransfer:
    """Unless `is_consistent`, the payer alters shard 3."""
    signer, remittance = derive_lab_signer("admin", 0), create_remittance(REFERENCE)
    request_id = RequestId(signer.public_key, tampered.last_header.ledger_time)
    salt = compute_salt(encode_request_id(request_id), remittance)
    shards = encode_shards(remittance, 4)
    if not is_consistent:
        shards[3] = bytes(byte ^ 1 for byte in shards[3])
    fields = tampered.genesis.cluster_id, signer, request_id.created_at, create_payment(tampered)
    request = sign_request(*fields, remittance, root=commit_shards(salt, shards))
    tampered.append_event(EventKind.SENT_REQUEST, request.encoding)
    tampered.events[-1] = replace(tampered.events[-1], replica=replica)
    receipt = tampered.append_receipt(Entry(request_id, request.digest, request.operation, SETTLED))
    return CodedTransfer(tampered, request, receipt, salt, shards)


@pytest.mark.parametrize("indexes", [(), (0, 3), (2, 3)])
def test_requires_proof_of_an_inconsistent_encoding(
    tampered: TamperedRun, indexes: tuple[int, ...]
) -> None:
    transfer = settle_coded_transfer(tampered)
    assert "no replica proved" in tampered.find_violations("remittances")
    transfer.append_fault_proof(indexes)
    assert "no replica proved" not in tampered.find_violations("remittances")


@pytest.mark.parametrize(
    ("indexes", "expected_error"),
    [((), "a consistent encoding"), ((1, 3), "a consistent encoding"), ((3, 3), "does not ascend")],
)
def test_rejects_fault_proof_against_a_correct_terminal(
    tampered: TamperedRun, indexes: tuple[int, ...], expected_error: str
) -> None:
    settle_coded_transfer(tampered, is_consistent=True).append_fault_proof(indexes)
    assert expected_error in tampered.find_violations("signatures")


def test_rejects_fault_proof_from_unsigned_shards(tampered: TamperedRun) -> None:
    transfer = settle_coded_transfer(tampered, is_consistent=True)
    transfer.shards[0] = transfer.shards[1]
    transfer.append_fault_proof((0, 1))
    assert "record does not match request_digest" in tampered.find_violations("signatures")


def test_rejects_remittance_beside_a_fault_proof(tampered: TamperedRun) -> None:
    transfer = settle_coded_transfer(tampered)
    transfer.append_fault_proof((0, 3))
    assert tampered.find_violations("signatures") == ""
    transfer.append_answer(EventKind.FINAL_REMITTANCE, transfer.request.remittance)
    assert "remittance does not match" in tampered.find_violations("signatures")


@pytest.mark.parametrize("replica", [CORRECT_REPLICA, BYZANTINE_REPLICA])
def test_rejects_inconsistent_encoding_that_a_correct_replica_admitted(
    tampered: TamperedRun, replica: int
) -> None:
    settle_coded_transfer(tampered, replica=replica)
    assert ("admitted" in tampered.find_violations("encodings")) == (replica == CORRECT_REPLICA)


def test_rejects_lost_remittances_of_coded_epochs(tampered: TamperedRun) -> None:
    numbers = set(tampered.history.epochs.values())
    epochs = [{"epoch": number, "requests": 1, "replication": "coded"} for number in numbers]
    summary = {"check": {"passed": True}, "epochs": epochs}
    tampered.conditions = replace(tampered.conditions, summary=summary)
    assert "coded_remittances" not in tampered.find_violations("coverage")
    lost_events = {
        event
        for row, events in tampered.history.receipt_events.items()
        for event in events
        if event.kind == EventKind.FINAL_REMITTANCE
        and tampered.history.requests[row.entry.request_digest].root
    }
    tampered.remove_events(lambda event: event in lost_events)
    assert "coded_remittances=0" in tampered.find_violations("coverage")
    assert "no replica proved" in tampered.find_violations("remittances")
