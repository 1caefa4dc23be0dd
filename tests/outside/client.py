"""A terminal that retries, fails over, verifies replies and records all that it sees."""

import asyncio
import contextlib
import random
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Iterator
from dataclasses import replace
from functools import partial

from .coding import commit_shards, compute_salt, encode_root, encode_shards
from .connection import Connection
from .days import ClosedDay, SignedSummary, encode_summary, find_closed_day_error, verify_summary
from .encoding import (
    Signer,
    compute_hash,
    derive_lab_seed,
    encode_bytes,
    encode_integer,
    encode_list,
)
from .encryption import create_content_tag, encode_scope, seal_seed
from .feeds import FeedPage, find_page_error
from .genesis import Genesis
from .invalid_remittances import InvalidRemittance, find_record_error
from .key_changes import apply_key_change
from .messages import (
    KeyChanges,
    Page,
    ReferenceStatus,
    Refusal,
    Remittances,
    Reply,
    SummaryProgress,
    encode_closed_day_query,
    encode_feed_query,
    encode_key_changes_query,
    encode_lookup,
    encode_payment_receipt_query,
    encode_receipts_query,
    encode_reference_query,
    encode_request_message,
    encode_statement_query,
    encode_summary_query,
    sign_query,
)
from .operations import (
    Account,
    Operation,
    ReferenceKey,
    Request,
    RequestId,
    Transfer,
    encode_account,
    encode_reference_key,
    encode_request_id,
)
from .operations import sign_request as sign_request_body
from .receipts import (
    Absence,
    Position,
    Receipt,
    RemittanceProof,
    Row,
    encode_absence,
    encode_position,
    encode_receipt,
    encode_row,
    encode_signature,
    find_receipt_error,
    verify_absence,
    verify_remittance,
)
from .record import Event, EventKind, Record

REPLY_TIMEOUT_S = 1.5
PAGE_TIMEOUT_S = 5.0
FIRST_RETRY_DELAY_S = 0.25
MAX_RETRY_DELAY_S = 2.0
MAX_STATEMENT_PAGES = 1000
MAX_READ_ATTEMPTS = 8
REMITTANCE_PREFIX = b"confidential invoice "
REMITTANCE_PADDING_BYTES = (0, 0, 100, 850, 850, 5000)


def iterate_retry_delays() -> Iterator[float]:
    delay_s = FIRST_RETRY_DELAY_S
    while True:
        yield delay_s
        delay_s = min(1.5 * delay_s, MAX_RETRY_DELAY_S)


def create_remittance(text: bytes) -> bytes:
    """Pads `text` to a size that depends on it. The padding compresses well in the record."""
    padding_bytes = REMITTANCE_PADDING_BYTES[text[0] % len(REMITTANCE_PADDING_BYTES)]
    return REMITTANCE_PREFIX + text * (1 + padding_bytes // len(text))


def add_reference(transfer: Transfer, reference: bytes) -> Transfer:
    """Commits to the remittance that `Client.sign_under_id` sends with `reference`."""
    digest = compute_hash("remittance", create_remittance(reference))
    return replace(transfer, reference=reference, remittance_digest=digest)


class Client:
    """One connection to every replica, shared by several terminal keys."""

    def __init__(self, genesis: Genesis, generator: random.Random) -> None:
        self.genesis = genesis
        self.generator = generator
        self.record = Record(genesis, [])
        # A step of the wall clock must not reorder the record.
        self.clock_offset_ns = time.time_ns() - time.monotonic_ns()
        self.connections = [
            Connection(member, partial(self.handle_reply, index), partial(self.handle_error, index))
            for index, member in enumerate(genesis.members)
        ]
        self.signers: dict[bytes, Signer] = {}
        self.successors: dict[bytes, Signer] = {}
        """For each revoked key, the key of its bank that signs instead."""
        self.deferred_replies: list[tuple[int, bytes, Reply]] | None = None
        """While a key change is expected, the replies that the known keys do not verify."""
        self.requests: dict[bytes, Request] = {}
        self.request_ids: set[RequestId] = set()
        self.lookups: dict[bytes, tuple[RequestId, EventKind]] = {}
        self.reference_queries: dict[bytes, ReferenceKey] = {}
        self.remittance_kinds: dict[bytes, EventKind] = {}
        self.waiters: dict[tuple[int, bytes], list[asyncio.Future[Reply]]] = defaultdict(list)
        self.answered_digests: set[bytes] = set()
        self.executions: dict[RequestId, Receipt] = {}
        self.absence_signers: dict[RequestId, set[int]] = defaultdict(set)

    @contextlib.asynccontextmanager
    async def open_connections(self) -> AsyncIterator[None]:
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(link.maintain_connection()) for link in self.connections]
            yield
            for task in tasks:
                task.cancel()

    async def wait_for_connections(self, replica_count: int) -> None:
        while len(self.shuffle_replicas()) < replica_count:
            await asyncio.sleep(0.1)

    def get_time_us(self) -> int:
        return (time.monotonic_ns() + self.clock_offset_ns) // 1000

    async def sleep_until(self, time_us: int) -> None:
        await asyncio.sleep(max(0, time_us - self.get_time_us()) / 1e6)

    def get_expiry(self, request_id: RequestId) -> int:
        return request_id.created_at + self.genesis.validity_after_us

    def shuffle_replicas(self) -> list[int]:
        """Returns the connected replicas in random order."""
        replicas = [index for index, link in enumerate(self.connections) if link.is_connected]
        self.generator.shuffle(replicas)
        return replicas

    def sign_request(self, signer: Signer, operation: Operation, offset_us: int = 0) -> Request:
        """Signs a request under a new id, created `offset_us` from now."""
        created_at = self.get_time_us() + offset_us
        # Requests with and without a nonce are mixed.
        nonce = self.generator.getrandbits(64) if created_at % 2 else 0
        while RequestId(signer.public_key, created_at, nonce) in self.request_ids:
            created_at += 1
        self.signers[signer.public_key] = signer
        return self.sign_under_id(RequestId(signer.public_key, created_at, nonce), operation)

    def encrypt_transfer(
        self, encoded_id: bytes, transfer: Transfer, text: bytes
    ) -> tuple[Transfer, bytes]:
        """Each request gets a new seed and nonce, so no two retries have equal remittances."""
        cluster_id, accounts = self.genesis.cluster_id, (transfer.source, transfer.target)
        payment = (
            encoded_id
            + b"".join(map(encode_account, accounts))
            + encode_integer(transfer.amount, 8)
        )
        readers = [self.genesis.reading_keys[account.bank] for account in accounts]
        envelope = seal_seed(encode_scope(cluster_id, payment), readers).encrypt_text(payment, text)
        if transfer.reference:
            tag_key = derive_lab_seed("tag", transfer.source.bank)
            tag = create_content_tag(cluster_id, tag_key, 0, transfer.reference, text)
            digest = compute_hash("remittance", envelope) if transfer.original else b""
            terms = transfer.terms._replace(content_tag=tag)
            transfer = replace(transfer, remittance_digest=digest, terms=terms)
        return transfer, envelope

    def sign_under_id(self, request_id: RequestId, operation: Operation) -> Request:
        signer = self.signers[request_id.terminal]
        reference = operation.reference if isinstance(operation, Transfer) else b""
        remittance = create_remittance(reference or self.generator.randbytes(4))
        is_coded = request_id.created_at % 5 != 0
        encoded_id = encode_request_id(request_id)
        if isinstance(operation, Transfer) and self.genesis.reading_keys:
            operation, remittance = self.encrypt_transfer(encoded_id, operation, remittance)
        request = sign_request_body(
            self.genesis.cluster_id,
            signer,
            request_id.created_at,
            operation,
            remittance,
            request_id.nonce,
            encode_root(encoded_id, remittance, len(self.genesis.first_members))
            if is_coded
            else b"",
        )
        self.request_ids.add(request_id)
        self.requests[request.digest] = request
        return request

    def sign_inconsistent_request(self, request: Request) -> Request:
        """Signs `request` again, with the root of a code word that has one altered shard."""
        shards = encode_shards(request.remittance, len(self.genesis.first_members))
        index = self.generator.randrange(len(shards))
        shards[index] = bytes(byte ^ 1 for byte in shards[index])
        salt = compute_salt(encode_request_id(request.id), request.remittance)
        terminal, created_at, nonce = request.id
        fields = self.genesis.cluster_id, self.signers[terminal], created_at, request.operation
        request = sign_request_body(*fields, request.remittance, nonce, commit_shards(salt, shards))
        self.requests[request.digest] = request
        return request

    def append_event(self, kind: EventKind, replica: int, data: bytes, is_accepted: bool) -> None:
        self.record.events.append(Event(kind, self.get_time_us(), replica, data, is_accepted))

    def handle_error(self, replica: int, message: str) -> None:
        self.append_event(EventKind.PROTOCOL_ERROR, replica, message.encode(), False)

    def handle_reply(self, replica: int, digest: bytes, reply: Reply) -> None:
        """Records a reply, also a late one, and passes it to its waiters if it is valid."""
        if self.deferred_replies is not None and not self.has_valid_signatures(reply):
            return self.deferred_replies.append((replica, digest, reply))
        lookup_id, receipt_kind = self.lookups.get(digest, (None, EventKind.RECEIPT))
        is_accepted = True
        reference_key = self.reference_queries.get(digest)
        match reply:
            case Receipt() if reference_key is not None:
                is_settlement = reply.proof.entry.get_settled_reference() == reference_key
                is_accepted = is_settlement and self.accept_receipt(reply)
                data = encode_reference_key(reference_key) + encode_receipt(reply)
                self.append_event(EventKind.REFERENCE_RECEIPT, replica, data, is_accepted)
            case ReferenceStatus(height, None) if reference_key is not None:
                data = encode_reference_key(reference_key) + encode_integer(height, 8)
                self.append_event(EventKind.UNUSED_REFERENCE, replica, data, True)
            case Remittances(proofs):
                kind = self.remittance_kinds.get(digest, EventKind.REMITTANCE)
                results = [self.accept_remittance(kind, replica, proof) for proof in proofs]
                is_accepted = all(results)
            case InvalidRemittance(receipt, record):
                is_final = self.remittance_kinds.get(digest) == EventKind.FINAL_REMITTANCE
                kind = (
                    EventKind.FINAL_INVALID_REMITTANCE if is_final else EventKind.INVALID_REMITTANCE
                )
                is_proof = find_record_error(self.genesis, reply) is None
                is_accepted = is_proof and self.accept_receipt(receipt)
                data = encode_receipt(receipt) + encode_bytes(record)
                self.append_event(kind, replica, data, is_accepted)
            case KeyChanges(changes):
                for change in changes:
                    is_accepted = apply_key_change(self.genesis, change) is None
                    self.append_event(EventKind.KEY_CHANGE, replica, change.encoding, is_accepted)
            case ClosedDay(receipt=receipt):
                is_accepted = not find_closed_day_error(reply) and self.accept_receipt(receipt)
                self.append_event(EventKind.CLOSED_DAY, replica, reply.encoding, is_accepted)
            case SignedSummary(summary, signer, signature):
                is_accepted = verify_summary(self.genesis, reply)
                data = encode_summary(summary) + encode_signature(signer, signature)
                self.append_event(EventKind.SUMMARY, replica, data, is_accepted)
            case Receipt():
                is_accepted = self.accept_receipt(reply, lookup_id)
                self.append_event(receipt_kind, replica, encode_receipt(reply), is_accepted)
            case Absence():
                is_accepted = reply.id == lookup_id and verify_absence(self.genesis, reply)
                if is_accepted:
                    self.absence_signers[reply.id].add(reply.signer)
                self.append_event(EventKind.ABSENCE, replica, encode_absence(reply), is_accepted)
            case Refusal() if lookup_id is not None:
                data = encode_request_id(lookup_id) + bytes([reply])
                self.append_event(EventKind.LOOKUP_REFUSAL, replica, data, True)
            case Refusal() if digest in self.requests:
                self.append_event(EventKind.REFUSAL, replica, digest + bytes([reply]), True)
        if is_accepted:
            for waiter in self.waiters.pop((replica, digest), []):
                if not waiter.done():
                    waiter.set_result(reply)

    def has_valid_signatures(self, reply: Reply) -> bool:
        match reply:
            case Receipt():
                return find_receipt_error(self.genesis, reply) is None
            case Remittances(proofs):
                return all(self.has_valid_signatures(proof.receipt) for proof in proofs)
            case InvalidRemittance(receipt):
                return self.has_valid_signatures(receipt)
            case _:
                return not isinstance(reply, Absence) or verify_absence(self.genesis, reply)

    async def await_key_change(self, signer: Signer) -> None:
        """Asks for the next key change until one is certified."""
        known_count, self.deferred_replies = len(self.genesis.retired_keys), []
        query = encode_key_changes_query(known_count)
        while len(self.genesis.retired_keys) == known_count:
            replicas = self.shuffle_replicas()[:3]
            queries = (
                self.exchange_message(replica, *self.sign_query(signer, query), 0.3)
                for replica in replicas
            )
            await asyncio.gather(asyncio.sleep(0.1), *queries)
        replies, self.deferred_replies = self.deferred_replies, None
        for reply in replies:
            self.handle_reply(*reply)

    def accept_remittance(self, kind: EventKind, replica: int, proof: RemittanceProof) -> bool:
        is_matching = verify_remittance(self.genesis, proof.receipt.proof.entry, proof.remittance)
        is_accepted = is_matching and self.accept_receipt(proof.receipt)
        data = encode_receipt(proof.receipt) + encode_bytes(proof.remittance)
        self.append_event(kind, replica, data, is_accepted)
        return is_accepted

    def accept_receipt(self, receipt: Receipt, lookup_id: RequestId | None = None) -> bool:
        entry = receipt.proof.entry
        if entry.request_digest not in self.requests or lookup_id not in (None, entry.id):
            return False
        if find_receipt_error(self.genesis, receipt) is not None:
            return False
        self.answered_digests.add(entry.request_digest)
        if entry.is_execution():
            self.executions.setdefault(entry.id, receipt)
        return True

    async def exchange_message(
        self, replica: int, digest: bytes, message: bytes, timeout_s: float = REPLY_TIMEOUT_S
    ) -> Reply | None:
        """Returns the replica's first valid reply, or None after `timeout_s`."""
        waiter: asyncio.Future[Reply] = asyncio.get_running_loop().create_future()
        self.waiters[replica, digest].append(waiter)
        self.connections[replica].send_message(message)
        with contextlib.suppress(TimeoutError):
            return await asyncio.wait_for(waiter, timeout_s)
        return None

    async def send_request(self, request: Request, replica_count: int = 1) -> None:
        """Sends `request` once to each of `replica_count` random replicas, and awaits replies."""
        replicas = self.shuffle_replicas()[:replica_count]
        message = encode_request_message(request)
        for replica in replicas:
            self.append_event(EventKind.SENT_REQUEST, replica, request.encoding, True)
        await asyncio.gather(
            *(self.exchange_message(replica, request.digest, message) for replica in replicas)
        )

    async def submit_request(self, request: Request, replica_count: int = 1) -> None:
        """Retries until `request` has a receipt or has expired, then resolves its id."""
        for delay_s in iterate_retry_delays():
            await self.send_request(request, replica_count)
            if request.digest in self.answered_digests:
                break
            if self.get_time_us() > self.get_expiry(request.id):
                break
            await asyncio.sleep(delay_s)
        await self.resolve_id(request.id)

    async def submit_probe(self, request: Request, replica: int) -> None:
        """Like `submit_request`, but only `replica` ever gets `request`."""
        message = encode_request_message(request)
        while self.get_time_us() <= self.get_expiry(request.id):
            self.append_event(EventKind.SENT_PROBE, replica, request.encoding, True)
            await self.exchange_message(replica, request.digest, message, FIRST_RETRY_DELAY_S)
            await asyncio.sleep(FIRST_RETRY_DELAY_S)
            if request.digest in self.answered_digests:
                break
        await self.resolve_id(request.id)

    def sign_query(self, signer: Signer, query_kind: bytes) -> tuple[bytes, bytes]:
        signer = self.successors.get(signer.public_key, signer)
        return sign_query(self.genesis.cluster_id, signer, self.get_time_us(), query_kind)

    async def read_history(
        self, replica: int, signer: Signer, query: bytes, kind: EventKind = EventKind.REMITTANCE
    ) -> Reply | None:
        """Repeats `query` after a temporary refusal. Remittances are recorded as `kind`."""
        for _ in range(MAX_READ_ATTEMPTS):
            digest, message = self.sign_query(signer, query)
            self.remittance_kinds[digest] = kind
            reply = await self.exchange_message(replica, digest, message, PAGE_TIMEOUT_S)
            if reply not in (Refusal.BUSY, Refusal.UNDECIDED):
                return reply
            await asyncio.sleep(FIRST_RETRY_DELAY_S)
        return None

    async def look_up_reference(self, replica: int, signer: Signer, key: ReferenceKey) -> None:
        digest, message = self.sign_query(signer, encode_reference_query(key))
        self.reference_queries[digest] = key
        status = await self.exchange_message(replica, digest, message)
        if isinstance(status, ReferenceStatus) and status.settlement:
            query = encode_payment_receipt_query(status.settlement)
            digest, message = self.sign_query(signer, query)
            self.reference_queries[digest] = key
            await self.exchange_message(replica, digest, message)

    async def fetch_remittances(
        self, replica: int, signer: Signer, positions: set[Position], kind: EventKind
    ) -> set[Position]:
        """Asks `replica` until it proves no further position. Returns those that it did not."""
        while positions:
            query = encode_receipts_query(sorted(positions))
            reply = await self.read_history(replica, signer, query, kind)
            proofs = reply.proofs if isinstance(reply, Remittances) else ()
            proven_positions = {proof.receipt.get_position() for proof in proofs}
            if isinstance(reply, InvalidRemittance):
                proven_positions = {reply.receipt.get_position()}
            if positions.isdisjoint(proven_positions):
                break
            positions = positions - proven_positions
        return positions

    def is_resolved(self, request_id: RequestId) -> bool:
        is_absent = len(self.absence_signers[request_id]) > self.genesis.fault_limit
        return is_absent or request_id in self.executions

    async def resolve_id(self, request_id: RequestId) -> None:
        """Looks `request_id` up until it has the receipt of an execution or f + 1 absences."""
        delays = iterate_retry_delays()
        while not self.is_resolved(request_id):
            signers = self.absence_signers[request_id]
            replicas = [replica for replica in self.shuffle_replicas() if replica not in signers]
            await self.look_up_id(request_id, replicas[: self.genesis.fault_limit + 2])
            if not self.is_resolved(request_id):
                await asyncio.sleep(next(delays))

    async def look_up_id(
        self, request_id: RequestId, replicas: list[int], kind: EventKind = EventKind.LOOKUP_RECEIPT
    ) -> list[Reply | None]:
        signer = self.signers[request_id.terminal]
        digest, message = self.sign_query(signer, encode_lookup(request_id))
        self.lookups[digest] = request_id, kind
        return await asyncio.gather(
            *(self.exchange_message(replica, digest, message) for replica in replicas)
        )

    async def fetch_statement(self, replica: int, signer: Signer, account: Account) -> None:
        """Records the account's statement, if the replica delivers all its pages."""
        rows: list[Row] = []
        start = Position(0, 0)
        for _ in range(MAX_STATEMENT_PAGES):
            page = await self.read_history(replica, signer, encode_statement_query(account, start))
            if not isinstance(page, Page):
                return
            rows += page.rows
            start = page.next_position
            if page.is_complete:
                data = encode_account(account) + encode_list([encode_row(row) for row in rows])
                self.append_event(EventKind.STATEMENT, replica, data, True)
                return

    async def fetch_feed(self, replica: int, signer: Signer, bank: int) -> None:
        """Records the pages of the bank's feed, until one is complete, invalid or refused."""
        start = Position(0, 0)
        for _ in range(MAX_STATEMENT_PAGES):
            page = await self.read_history(replica, signer, encode_feed_query(bank, start))
            if not isinstance(page, FeedPage):
                return
            is_valid = find_page_error(self.genesis, page, bank, start) is None
            data = encode_integer(bank, 2) + encode_position(start) + page.encoding
            self.append_event(EventKind.FEED_PAGE, replica, data, is_valid)
            if page.is_complete or not is_valid:
                return
            start = page.get_end()

    async def fetch_closed_day(self, signer: Signer, day: int) -> None:
        for replica in self.shuffle_replicas():
            reply = await self.read_history(replica, signer, encode_closed_day_query(day))
            if isinstance(reply, ClosedDay):
                return

    async def fetch_summary(self, replica: int, signer: Signer, account: Account, day: int) -> None:
        progress = None
        for _ in range(MAX_STATEMENT_PAGES):
            query = encode_summary_query(account, day, progress)
            reply = await self.read_history(replica, signer, query)
            if not isinstance(reply, SummaryProgress):
                return
            progress = reply.encoding
