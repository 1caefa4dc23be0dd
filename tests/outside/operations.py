"""The operations that this client sends, and signed requests."""

from dataclasses import dataclass, replace
from typing import NamedTuple

from .coding import NODE_BYTES, compute_salt, encode_root
from .encoding import (
    DecodeError,
    Reader,
    Signer,
    compute_hash,
    derive_lab_signer,
    encode_bytes,
    encode_integer,
    encode_list,
    encode_option,
)

KEY_ROLES = ("signing", "transport", "admin")
HEADER_BYTES_FROM_EPOCH_TO_SUMMARY = 157
PERMISSION_FIELD_BYTES = (4, 4, 8)


class Account(NamedTuple):
    bank: int
    number: int


class RequestId(NamedTuple):
    terminal: bytes
    created_at: int
    nonce: int = 0


class Permissions(NamedTuple):
    first_account: int = 0
    last_account: int = 2**32 - 1
    max_amount: int = 2**64 - 1


class NewKey(NamedTuple):
    old_key: bytes
    key: bytes
    proof: bytes


class ReferenceKey(NamedTuple):
    bank: int
    reference: bytes


class Original(NamedTuple):
    """The credit that a return sends back."""

    height: int
    entry_index: int
    amount: int
    reference: bytes
    encoding: bytes
    """Of the fields `original`, `header` and `signatures`."""


class Terms(NamedTuple):
    day: int | None = None
    """As YYYYMMDD."""
    accepted_at: int | None = None
    deadline: int | None = None
    is_rejection_final: bool = False
    content_tag: bytes = b""
    """The encoding of a keyed tag. This client sends no other."""
    is_payee_omitted: bool = False


NO_TERMS = Terms()


@dataclass(frozen=True)
class Transfer:
    source: Account
    target: Account
    amount: int
    reference: bytes = b""
    remittance_digest: bytes = b""
    """Present only with a reference."""
    reason: bytes = b""
    original: Original | None = None
    """Like `reason`, present only in a return."""
    terms: Terms = NO_TERMS

    def has_content_of(self, other: "Transfer") -> bool:
        if self.terms.content_tag != other.terms.content_tag:
            return False
        digest = (other if self.terms.content_tag else self).remittance_digest
        return replace(self, terms=other.terms, remittance_digest=digest) == other

    def get_reference_key(self) -> ReferenceKey:
        return ReferenceKey(self.source.bank, self.reference)


@dataclass(frozen=True)
class ReadBalance:
    account: Account


@dataclass(frozen=True)
class OpenAccount:
    account: Account


@dataclass(frozen=True)
class SetFrozen:
    account: Account
    is_frozen: bool


@dataclass(frozen=True)
class EnrolTerminal:
    bank: int
    key: bytes
    proof: bytes
    permissions: Permissions | None = None


@dataclass(frozen=True)
class Issue:
    account: Account
    amount: int


@dataclass(frozen=True)
class PinReplication:
    mode: int | None
    """An index in `REPLICATION_MODES`. None leaves the choice to the policy."""


@dataclass(frozen=True)
class CloseDay:
    day: int
    not_before: int = 0


@dataclass(frozen=True)
class ReplaceKeys:
    bank: int
    admin_key: NewKey
    revoke_terminals_from: int
    replica_keys: tuple[NewKey, ...] = ()
    """The signing key and the transport key, or neither."""


ConsortiumAction = Issue | PinReplication | CloseDay | ReplaceKeys


@dataclass(frozen=True)
class Proposal:
    """Each approval is an admin key and its signature."""

    action: ConsortiumAction
    nonce: int
    expires_at: int
    approvals: tuple[bytes, ...] = ()

    def encode_body(self) -> bytes:
        integers = encode_integer(self.nonce, 8) + encode_integer(self.expires_at, 8)
        return encode_action(self.action) + integers


Operation = Transfer | ReadBalance | OpenAccount | SetFrozen | EnrolTerminal | Proposal


@dataclass(frozen=True)
class Request:
    id: RequestId
    operation: Operation
    digest: bytes
    encoding: bytes
    remittance: bytes
    root: bytes
    """Present only in version 3."""

    def is_inconsistent(self, shard_count: int) -> bool:
        encoded_id = encode_request_id(self.id)
        return self.root not in (b"", encode_root(encoded_id, self.remittance, shard_count))


def encode_account(account: Account) -> bytes:
    return encode_integer(account.bank, 2) + encode_integer(account.number, 4)


def read_account(reader: Reader) -> Account:
    return Account(reader.read_integer(2), reader.read_integer(4))


def encode_reference_key(key: ReferenceKey) -> bytes:
    return encode_integer(key.bank, 2) + encode_bytes(key.reference)


def read_reference_key(reader: Reader) -> ReferenceKey:
    return ReferenceKey(reader.read_integer(2), reader.read_bytes())


def encode_request_id(request_id: RequestId) -> bytes:
    terminal, created_at, nonce = request_id
    if nonce == 0:
        return terminal + encode_integer(created_at, 8)
    return terminal + encode_integer(2**63 + created_at, 8) + encode_integer(nonce, 8)


def read_request_id(reader: Reader) -> RequestId:
    terminal, time = reader.read_fixed(32), reader.read_integer(8)
    if time >> 56 != 0x80:
        return RequestId(terminal, time)
    return RequestId(terminal, time - 2**63, reader.read_integer(8))


def encode_action(action: ConsortiumAction) -> bytes:
    match action:
        case Issue(account, amount):
            return b"\x00" + encode_account(account) + encode_integer(amount, 8)
        case PinReplication(mode):
            return bytes([6, 0] if mode is None else [6, 1, mode])
        case CloseDay(day, not_before):
            return b"\x07" + encode_integer(day, 4) + encode_integer(not_before, 8)
        case ReplaceKeys(bank, admin_key, revoke_terminals_from, replica_keys):
            admin = b"".join(admin_key) + encode_integer(revoke_terminals_from, 8)
            replica = b"".join(map(b"".join, replica_keys)) or None
            return b"\x08" + encode_integer(bank, 2) + encode_option(admin) + encode_option(replica)


def read_new_key(reader: Reader) -> NewKey:
    return NewKey(*map(reader.read_fixed, (32, 32, 64)))


def read_action(reader: Reader) -> ConsortiumAction:
    match reader.read_integer(1):
        case 0:
            return Issue(read_account(reader), reader.read_integer(8))
        case 6:
            return PinReplication(reader.read_integer(1) if reader.read_bool() else None)
        case 7:
            return CloseDay(reader.read_integer(4), reader.read_integer(8))
        case 8:
            bank = reader.read_integer(2)
            if not reader.read_bool():
                raise DecodeError("this client always replaces the admin key")
            admin_key, revoke_terminals_from = read_new_key(reader), reader.read_integer(8)
            replica_keys = tuple(read_new_key(reader) for _ in range(2 * reader.read_bool()))
            return ReplaceKeys(bank, admin_key, revoke_terminals_from, replica_keys)
        case tag:
            raise DecodeError(f"this client proposes no action with tag {tag}")


def encode_terms(terms: Terms) -> bytes:
    """Returns nothing for the default terms."""
    date = b"\x00"
    if terms.day is not None:
        date = b"\x01\x00" + encode_integer(terms.day, 4)
    elif terms.accepted_at is not None:
        date = b"\x01\x01" + encode_integer(terms.accepted_at, 8)
    deadline = encode_option(None if terms.deadline is None else encode_integer(terms.deadline, 8))
    flags = terms.is_rejection_final + 2 * terms.is_payee_omitted
    rest = bytes([flags]) + encode_option(terms.content_tag or None)
    return b"" if terms == NO_TERMS else date + deadline + rest


def read_terms(reader: Reader) -> Terms:
    day = accepted_at = None
    if reader.read_bool():
        if reader.read_bool():
            accepted_at = reader.read_integer(8)
        else:
            day = reader.read_integer(4)
    deadline = reader.read_integer(8) if reader.read_bool() else None
    flags = reader.read_integer(1)
    if flags > 3:
        raise DecodeError(f"the terms have flags {flags}, expected 0 to 3")
    content_tag = reader.read_fixed(34 * reader.read_bool())
    terms = Terms(day, accepted_at, deadline, bool(flags & 1), content_tag, bool(flags & 2))
    if terms == NO_TERMS:
        raise DecodeError("the terms are empty")
    return terms


def encode_operation(operation: Operation) -> bytes:
    match operation:
        case Transfer(source, target, amount, reference, remittance_digest):
            fields = encode_account(source) + encode_account(target) + encode_integer(amount, 8)
            payment = fields + encode_bytes(reference) + remittance_digest
            terms = encode_terms(operation.terms)
            tag = bytes([4 + bool(operation.original) + 2 * bool(terms)])
            if operation.original:
                payment += operation.reason + operation.original.encoding
            elif operation.terms.content_tag:
                tag = b"\x0b"
            return tag + payment + terms if reference else b"\x00" + fields
        case ReadBalance(account):
            return b"\x01" + encode_account(account)
        case OpenAccount(account):
            return b"\x02\x00" + encode_account(account)
        case SetFrozen(account, is_frozen):
            return b"\x02\x01" + encode_account(account) + bytes([is_frozen])
        case EnrolTerminal(bank, key, proof, permissions):
            tags = b"\x02\x04" if permissions is None else b"\x02\x05"
            limits = b"".join(map(encode_integer, permissions or (), PERMISSION_FIELD_BYTES))
            return tags + encode_integer(bank, 2) + key + proof + limits
        case Proposal():
            return b"\x03" + operation.encode_body() + encode_list(list(operation.approvals))


def read_operation(reader: Reader) -> Operation:
    tags = [reader.read_integer(1)]
    if tags == [2]:
        tags.append(reader.read_integer(1))
    match tags:
        case [0]:
            return Transfer(read_account(reader), read_account(reader), reader.read_integer(8))
        case [1]:
            return ReadBalance(read_account(reader))
        case [2, 0]:
            return OpenAccount(read_account(reader))
        case [2, 1]:
            return SetFrozen(read_account(reader), reader.read_bool())
        case [2, 4 | 5 as tag]:
            fields = reader.read_integer(2), reader.read_fixed(32), reader.read_fixed(64)
            limits = map(reader.read_integer, PERMISSION_FIELD_BYTES)
            return EnrolTerminal(*fields, Permissions(*limits) if tag == 5 else None)
        case [3]:
            fields = read_action(reader), reader.read_integer(8), reader.read_integer(8)
            return Proposal(*fields, reader.read_list(lambda _: reader.read_fixed(96)))
        case [4 | 5 | 6 | 7 | 11 as tag]:
            fields = read_account(reader), read_account(reader), reader.read_integer(8)
            fields += reader.read_bytes(), b"" if tag == 11 else reader.read_digest()
            if tag in (5, 7):
                fields += reader.read_fixed(4), read_original(reader)
            return Transfer(*fields, terms=read_terms(reader) if tag >= 6 else NO_TERMS)
    raise DecodeError(f"this client sends no operation with tags {tags}")


def read_original(reader: Reader) -> Original:
    start = reader.offset
    read_request_id(reader)
    reader.read_digest()
    transfer = read_operation(reader)
    if not isinstance(transfer, Transfer) or reader.read_integer(1) != 0:
        raise DecodeError("this client returns only settled transfers")
    index = reader.read_integer(4)
    reader.read_list(Reader.read_digest)
    height = reader.read_integer(8)
    reader.read_fixed(HEADER_BYTES_FROM_EPOCH_TO_SUMMARY)
    reader.read_fixed(32 * reader.read_bool() + 1)  # decision_digest and ends_epoch.
    reader.read_list(lambda _: reader.read_fixed(96))
    encoding = reader.get_bytes_since(start)
    return Original(height, index, transfer.amount, transfer.reference, encoding)


def sign_enrolment(cluster_id: bytes, signer: Signer, bank: int) -> EnrolTerminal:
    digest = compute_hash("enrolment", cluster_id + encode_integer(bank, 2) + signer.public_key)
    return EnrolTerminal(bank, signer.public_key, signer.sign_digest(digest))


def sign_new_key(cluster_id: bytes, bank: int, role: str) -> NewKey:
    """Replaces the bank's first lab key of `role` by its second."""
    old_key, signer = derive_lab_signer(role, bank).public_key, derive_lab_signer(role, bank, 1)
    fields = encode_integer(bank, 2) + bytes([KEY_ROLES.index(role)]) + old_key + signer.public_key
    proof = signer.sign_digest(compute_hash("new-key", cluster_id + fields))
    return NewKey(old_key, signer.public_key, proof)


def compute_request_digest(
    request_id: RequestId, fields: bytes, remittance: bytes, root: bytes
) -> bytes:
    if not root:
        return compute_hash("request", fields + remittance)
    salt = compute_salt(encode_request_id(request_id), remittance)
    return compute_hash("coded-request", fields + salt + root)


def encode_request_fields(
    version: int, cluster_id: bytes, request_id: RequestId, operation: Operation, length: int
) -> bytes:
    """Returns the body up to and including the remittance's `length`."""
    fields = encode_request_id(request_id) + encode_operation(operation)
    return bytes([version]) + cluster_id + fields + encode_integer(length, 4)


def encode_request_body(
    cluster_id: bytes, request_id: RequestId, operation: Operation, remittance: bytes, root: bytes
) -> tuple[bytes, bytes]:
    """Returns the request digest and the body, which has version 3 if there is a `root`."""
    version = 3 if root else 2 if request_id.nonce else 1
    fields = encode_request_fields(version, cluster_id, request_id, operation, len(remittance))
    return compute_request_digest(request_id, fields, remittance, root), fields + remittance + root


def sign_request(
    cluster_id: bytes,
    signer: Signer,
    created_at: int,
    operation: Operation,
    remittance: bytes,
    nonce: int = 0,
    root: bytes = b"",
) -> Request:
    request_id = RequestId(signer.public_key, created_at, nonce)
    digest, body = encode_request_body(cluster_id, request_id, operation, remittance, root)
    return Request(
        request_id, operation, digest, body + signer.sign_digest(digest), remittance, root
    )


def read_request(reader: Reader) -> Request:
    start = reader.offset
    version, _cluster_id = reader.read_integer(1), reader.read_digest()
    request_id, operation = read_request_id(reader), read_operation(reader)
    length = reader.read_integer(4)
    fields, remittance = reader.get_bytes_since(start), reader.read_fixed(length)
    root = reader.read_fixed(1 + NODE_BYTES if version == 3 else 0)
    digest = compute_request_digest(request_id, fields, remittance, root)
    reader.read_fixed(64)  # The signature.
    return Request(request_id, operation, digest, reader.get_bytes_since(start), remittance, root)
