"""The workload: bursts of concurrent requests on six accounts, then a verification pass."""

import asyncio
import contextlib
import itertools
import random
import sys
import time
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from typing import NamedTuple

from .client import Client, add_reference
from .conditions import SECOND_US
from .encoding import Signer, compute_hash, derive_lab_signer
from .genesis import REPLICATION_MODES, Genesis
from .model import DAY_US, INSTANT_LIFETIME_US
from .operations import (
    KEY_ROLES,
    Account,
    CloseDay,
    ConsortiumAction,
    Issue,
    OpenAccount,
    Operation,
    Permissions,
    PinReplication,
    Proposal,
    ReadBalance,
    ReplaceKeys,
    Request,
    RequestId,
    SetFrozen,
    Terms,
    Transfer,
    sign_enrolment,
    sign_new_key,
)
from .receipts import SETTLED, Receipt, create_original
from .record import EventKind, Record

INITIAL_BALANCE = 1_000_000
BURST_SIZE = 6
FINAL_LOOKUP_REPLICA_COUNT = 3
FINAL_LOOKUP_CONCURRENCY = 64
PROBE_INTERVAL_S = 1.0
FULL, CODED = map(REPLICATION_MODES.index, ("full", "coded"))
DAY_COUNT = 3
STAGE_TIMEOUT_S = 120


class KeyReplacement(NamedTuple):
    bank: int
    time_s: float
    includes_replica_keys: bool


class Schedule(NamedTuple):
    duration_s: float
    key_replacement: KeyReplacement
    rate: float
    """Actions a second."""
    drain_s: float = STAGE_TIMEOUT_S
    start_us: int = 0
    """Unix time. 0 is as soon as the accounts exist."""


def find_payee_bank(receipt: Receipt) -> int | None:
    entry = receipt.proof.entry
    if isinstance(entry.operation, Transfer) and entry.outcome == SETTLED:
        return entry.operation.target.bank
    return None


class Traffic:
    """Owns fresh accounts and terminal keys, which no other client uses."""

    def __init__(self, client: Client) -> None:
        self.client = client
        self.genesis = client.genesis
        self.generator = client.generator
        members = self.genesis.members
        self.admins = [derive_lab_signer("admin", bank) for bank in range(len(members))]
        if [admin.public_key for admin in self.admins] != [member.admin_key for member in members]:
            raise ValueError("the genesis is not from `wulan lab`: its admin keys are unknown")
        banks = (0, 1, len(members) - 1)
        first_number = self.generator.randrange(1 << 31, (1 << 32) - 3)
        self.accounts = [Account(bank, first_number + index) for bank in banks for index in (0, 1)]
        self.unopened_account = Account(0, first_number + 2)
        self.terminals = {bank: Signer(self.generator.randbytes(32)) for bank in banks}
        self.restricted_terminals = {
            Permissions(first_number, first_number, max_amount): Signer(
                self.generator.randbytes(32)
            )
            for max_amount in (0, INITIAL_BALANCE // 4)
        }
        """Both belong to bank 0."""
        self.restricted_accounts = itertools.cycle(self.accounts[:2])
        self.end_us = 0
        self.payments: list[Transfer] = []

    async def execute_operation(self, signer: Signer, operation: Operation) -> None:
        """Signs `operation` again whenever its request is proven never to have executed."""
        while True:
            signer = self.client.successors.get(signer.public_key, signer)
            request = self.client.sign_request(signer, operation)
            await self.client.submit_request(request, 2)
            if request.id in self.client.executions:
                return

    async def execute_operations(self, operations: list[tuple[Signer, Operation]]) -> None:
        await asyncio.gather(*(self.execute_operation(*pair) for pair in operations))

    async def create_accounts(self) -> None:
        await self.client.wait_for_connections(self.genesis.quorum_size)
        admins, terminals = self.admins, self.terminals.items()
        cluster_id = self.genesis.cluster_id
        enrolments = [sign_enrolment(cluster_id, signer, bank) for bank, signer in terminals]
        enrolments += [
            replace(sign_enrolment(cluster_id, signer, 0), permissions=permissions)
            for permissions, signer in self.restricted_terminals.items()
        ]
        await self.execute_operations([(admins[item.bank], item) for item in enrolments])
        await self.execute_operations(
            [(admins[account.bank], OpenAccount(account)) for account in self.accounts]
        )
        await asyncio.gather(
            *(self.execute_action(Issue(account, INITIAL_BALANCE)) for account in self.accounts)
        )

    async def execute_action(
        self, action: ConsortiumAction, approvers: list[Signer] | None = None
    ) -> None:
        """Proposes `action`, by default with the approvals of all banks."""
        expires_at = self.client.get_time_us() + 3600 * SECOND_US
        proposal = Proposal(action, self.generator.getrandbits(64), expires_at)
        digest = compute_hash("proposal", self.genesis.cluster_id + proposal.encode_body())
        approvals = (key.public_key + key.sign_digest(digest) for key in approvers or self.admins)
        await self.execute_operation(self.admins[1], replace(proposal, approvals=tuple(approvals)))

    async def close_day(self, day: int) -> None:
        """Proposes the close too early, and then twice at once."""
        await self.execute_action(CloseDay(day, self.client.get_time_us() + 3600 * SECOND_US))
        await asyncio.gather(*(self.execute_action(CloseDay(day)) for _ in range(2)))

    async def run_administration(self, start_us: int) -> None:
        """Starts each step at its fraction of the traffic's duration.

        In scenarios/outside-check.toml, `coded` then applies during the wipes, the power loss and
        most of each Byzantine phase.
        """
        pins = {0.0: CODED, 0.33: FULL, 0.42: None, 0.5: CODED, 0.85: None, 0.92: CODED}
        steps = {time: partial(self.execute_action, PinReplication(pins[time])) for time in pins}
        steps |= {0.27 * day: partial(self.close_day, day) for day in range(1, DAY_COUNT + 1)}
        for fraction, run_step in sorted(steps.items()):
            await self.client.sleep_until(start_us + int(fraction * (self.end_us - start_us)))
            await run_step()

    async def replace_keys(self, start_us: int, plan: KeyReplacement) -> None:
        """A thief enrols a terminal with a bank's admin key, and uses both during the change."""
        client, cluster_id, bank = self.client, self.genesis.cluster_id, plan.bank
        old_admin, new_admin = self.admins[bank], derive_lab_signer("admin", bank, 1)
        transport_key = derive_lab_signer("transport", bank, 1).public_key
        client.connections[bank].transport_keys.add(transport_key)
        headers = (receipt.certificate.header for receipt in client.executions.values())
        stolen_at = max((header.ledger_time for header in headers), default=0) + 1
        thief = Signer(self.generator.randbytes(32))
        await client.sleep_until(start_us + int(plan.time_s * SECOND_US) // 2)
        await self.execute_operation(old_admin, sign_enrolment(cluster_id, thief, bank))
        await client.sleep_until(start_us + int(plan.time_s * SECOND_US))
        *replica_keys, admin_key = (sign_new_key(cluster_id, bank, role) for role in KEY_ROLES)
        replica_keys = replica_keys if plan.includes_replica_keys else []
        source = self.accounts[0]._replace(bank=bank)
        async with asyncio.TaskGroup() as tasks:
            change = tasks.create_task(client.await_key_change(self.admins[1]))
            action = ReplaceKeys(bank, admin_key, stolen_at, tuple(replica_keys))
            tasks.create_task(self.execute_action(action))
            is_replaced = False
            while not is_replaced:
                is_replaced = change.done()
                for signer in (old_admin, thief):
                    request = client.sign_request(signer, self.generate_transfer(source))
                    tasks.create_task(client.submit_request(request, 2))
                await asyncio.sleep(0.05)
            self.admins[bank] = new_admin
            client.successors |= {signer.public_key: new_admin for signer in (old_admin, thief)}
            others = [admin for admin in self.admins if admin is not new_admin]
            for admin in (old_admin, new_admin):
                approvers = [admin, *others[: self.genesis.quorum_size - 1]]
                await self.execute_action(Issue(self.accounts[0], 1), approvers)

    async def send_probes(self, tasks: asyncio.TaskGroup) -> None:
        """Sends a balance read for each bank in turn, to that bank's replica alone."""
        for bank in itertools.cycle(range(len(self.admins))):
            if self.client.get_time_us() >= self.end_us:
                return
            operation = ReadBalance(self.unopened_account._replace(bank=bank))
            request = self.client.sign_request(self.admins[bank], operation)
            tasks.create_task(self.client.submit_probe(request, bank))
            await asyncio.sleep(PROBE_INTERVAL_S / len(self.admins))

    def generate_transfer(self, source: Account) -> Transfer:
        """About a third of these exceed the balance, so the order decides their outcomes."""
        target = self.generator.choice([other for other in self.accounts if other != source])
        return Transfer(source, target, self.generator.randint(1, INITIAL_BALANCE))

    def sign_transfer(self, offset_us: int = 0) -> Request:
        source = self.generator.choice(self.accounts)
        signer = self.terminals[source.bank]
        return self.client.sign_request(signer, self.generate_transfer(source), offset_us)

    async def send_transfer(self) -> None:
        """Sends a transfer, and as soon as it is saved looks it up and reads it as its payee."""
        request = self.sign_transfer()
        await self.client.submit_request(request)
        await self.client.look_up_id(request.id, self.client.shuffle_replicas()[:1])
        receipt = self.client.executions.get(request.id)
        if receipt is not None and (bank := find_payee_bank(receipt)) is not None:
            for replica in self.client.shuffle_replicas()[:1]:
                await self.client.fetch_remittances(
                    replica, self.terminals[bank], {receipt.get_position()}, EventKind.REMITTANCE
                )

    async def send_inconsistent_transfer(self) -> None:
        """Acts as a faulty terminal. The request expires soon, so its absence is proven soon."""
        request = self.sign_transfer(3 * SECOND_US - self.genesis.validity_after_us)
        await self.client.send_request(self.client.sign_inconsistent_request(request))
        await self.client.sleep_until(self.client.get_expiry(request.id))
        await self.client.resolve_id(request.id)

    async def read_balance(self) -> None:
        account = self.generator.choice(self.accounts)
        request = self.client.sign_request(self.terminals[account.bank], ReadBalance(account))
        await self.client.submit_request(request)

    async def send_invalid_transfer(self) -> None:
        source = self.accounts[0]
        transfer = self.generate_transfer(source)
        invalid_transfers = [
            replace(transfer, amount=0),
            replace(transfer, amount=2 * len(self.accounts) * INITIAL_BALANCE),
            replace(transfer, target=source),
            replace(transfer, target=self.unopened_account),
            self.generate_transfer(self.accounts[-1]),
        ]
        operation = self.generator.choice(invalid_transfers)
        await self.execute_operation(self.terminals[source.bank], operation)

    async def use_restricted_terminals(self) -> None:
        """Uses each at and beyond its amount limit, inside or outside its account range."""
        account = next(self.restricted_accounts)
        operations: list[tuple[Signer, Operation]] = []
        for permissions, signer in self.restricted_terminals.items():
            amounts = max(1, permissions.max_amount), permissions.max_amount + 1
            transfers = (
                replace(self.generate_transfer(account), amount=item) for item in {*amounts}
            )
            operations += [(signer, operation) for operation in (*transfers, ReadBalance(account))]
        await self.execute_operations(operations)

    async def freeze_account(self) -> None:
        """Freezes twice at once, then repeats a payment, in bank 0 also with restricted keys."""
        account = self.generator.choice(self.accounts)
        payment = self.create_payment(replace(self.generate_transfer(account), amount=1))
        signers = [self.terminals[account.bank]]
        signers += self.restricted_terminals.values() if account.bank == 0 else []
        await self.execute_operation(signers[0], payment)
        await self.execute_operations([(self.admins[account.bank], SetFrozen(account, True))] * 2)
        await self.execute_operations([(signer, payment) for signer in signers])
        await self.execute_operation(self.admins[account.bank], SetFrozen(account, False))

    async def retry_transfer(self) -> None:
        """Sends the same bytes to three replicas at once, and again later."""
        request = self.sign_transfer(self.generate_age_us())
        await self.client.submit_request(request, 3)
        await self.send_later(request)

    def generate_age_us(self) -> int:
        """Backdates a request, so that a retry within this run can come after its expiry."""
        return -self.generator.randrange(self.genesis.validity_after_us * 9 // 10)

    async def send_later(self, request: Request) -> None:
        """Sends `request` now, and when the duplicate table holds, or has dropped, its id."""
        await self.client.send_request(request)
        expiry = self.client.get_expiry(request.id)
        offset_us = self.generator.randrange(-SECOND_US, 2 * self.genesis.duplicate_grace_us)
        if expiry + offset_us < self.end_us:
            await self.client.sleep_until(expiry + offset_us)
            await self.client.send_request(request, 2)

    async def reuse_id(self) -> None:
        """Sends two bodies under one id, concurrently or one after the other."""
        first = self.sign_transfer(self.generate_age_us())
        assert isinstance(first.operation, Transfer)
        second = self.client.sign_under_id(first.id, self.generate_transfer(first.operation.source))
        if self.generator.random() < 0.5:
            await self.client.submit_request(first)
        await asyncio.gather(*map(self.client.submit_request, (first, second)))
        await asyncio.gather(*map(self.send_later, (first, second)))

    def create_terms(self) -> Terms:
        """Takes each kind in turn. The last two payments expire and miss their deadline."""
        now = time.time_ns() // 1_000
        today = int(time.strftime("%Y%m%d", time.gmtime()))
        kinds = [
            Terms(),
            Terms(day=today, is_rejection_final=True),
            Terms(accepted_at=now),
            Terms(accepted_at=now, is_rejection_final=True),
            Terms(accepted_at=now + DAY_US),
            Terms(accepted_at=now - INSTANT_LIFETIME_US + 2 * SECOND_US),
            Terms(day=today, deadline=now - DAY_US, is_rejection_final=True),
        ]
        return kinds[len(self.payments) % len(kinds)]

    def create_payment(self, transfer: Transfer) -> Transfer:
        return add_reference(transfer, self.generator.randbytes(16).hex().encode())

    async def repeat_payment(self) -> None:
        """Sends a new and an earlier reference."""
        transfer = self.generate_transfer(self.generator.choice(self.accounts))
        self.payments.append(self.create_payment(replace(transfer, terms=self.create_terms())))
        payments = self.payments[-1], self.generator.choice(self.payments)
        await asyncio.gather(*map(self.race_reference, payments))

    async def race_reference(self, payment: Transfer) -> None:
        """Sends `payment` under two keys and for another amount at once, then looks it up."""
        terminal, admin = self.terminals[payment.source.bank], self.admins[payment.source.bank]
        other_payment = replace(payment, amount=payment.amount + 1)
        await self.execute_operations(
            [(terminal, payment), (admin, payment), (terminal, other_payment)]
        )
        for replica in self.client.shuffle_replicas()[:FINAL_LOOKUP_REPLICA_COUNT]:
            await self.client.look_up_reference(replica, terminal, payment.get_reference_key())

    async def return_credit(self) -> None:
        """Races two returns of a small credit, which together exceed it."""
        source = self.generator.choice(self.accounts)
        credit = replace(self.generate_transfer(source), amount=100)
        request = self.client.sign_request(self.terminals[source.bank], credit)
        await self.client.submit_request(request)
        receipt = self.client.executions.get(request.id)
        if receipt is not None and receipt.proof.entry.outcome == SETTLED:
            original = create_original(self.genesis, receipt)
            transfer = Transfer(credit.target, source, 60, reason=b"AC04", original=original)
            transfer = replace(
                transfer, terms=Terms(is_rejection_final=len(self.payments) % 2 == 1)
            )
            self.payments += [self.create_payment(transfer) for _ in range(2)]
            await asyncio.gather(*map(self.race_reference, self.payments[-2:]))

    async def race_expiry(self) -> None:
        """Sends a request at about its expiry while lookups ask for its absence, then resends."""
        margin_us = self.generator.randint(-400_000, 400_000)
        request = self.sign_transfer(margin_us - self.genesis.validity_after_us)
        await asyncio.gather(
            self.client.submit_request(request, 2), self.client.resolve_id(request.id)
        )
        await self.send_later(request)

    async def send_expired(self) -> None:
        age_us = self.generator.randrange(
            SECOND_US, 2 * self.genesis.duplicate_grace_us + SECOND_US
        )
        request = self.sign_transfer(-age_us - self.genesis.validity_after_us)
        await self.client.submit_request(request)
        await self.client.send_request(request, 2)

    async def send_too_early(self) -> None:
        """Sends a request that becomes valid shortly, and one that does so after the run."""
        window_us = self.genesis.validity_before_us
        await self.client.send_request(self.sign_transfer(window_us + 86_400 * SECOND_US))
        delay_us = self.generator.randrange(SECOND_US)
        await self.client.submit_request(self.sign_transfer(window_us + delay_us))

    async def send_bursts(self, tasks: asyncio.TaskGroup, rate: float) -> None:
        """Starts `rate` actions a second until `end_us`, each once in every shuffled cycle."""
        cycle = [
            *[self.send_transfer] * 12,
            *[self.read_balance] * 8,
            *[self.retry_transfer] * 3,
            *[self.reuse_id, self.race_expiry, self.repeat_payment] * 2,
            self.send_invalid_transfer,
            self.send_inconsistent_transfer,
            self.return_credit,
            self.send_expired,
            self.send_too_early,
            self.freeze_account,
            self.use_restricted_terminals,
        ]
        while self.client.get_time_us() < self.end_us:
            self.generator.shuffle(cycle)
            for action in cycle:
                if self.generator.randrange(BURST_SIZE) == 0:
                    await asyncio.sleep(self.generator.expovariate(rate / BURST_SIZE))
                if self.client.get_time_us() < self.end_us:
                    tasks.create_task(action())

    async def repeat_lookups(self, request_ids: Iterator[RequestId]) -> None:
        for request_id in request_ids:
            replicas, missing_count = self.client.shuffle_replicas(), FINAL_LOOKUP_REPLICA_COUNT
            while replicas and missing_count:
                chosen, replicas = replicas[:missing_count], replicas[missing_count:]
                replies = await self.client.look_up_id(request_id, chosen, EventKind.FINAL_RECEIPT)
                if request_id not in self.client.executions:
                    break
                missing_count -= sum(isinstance(reply, Receipt) for reply in replies)

    async def fetch_credits(self, bank: int) -> None:
        """Asks the bank's replica and one other for all its remittances, and more for the rest."""
        receipts = self.client.executions.values()
        positions = {item.get_position() for item in receipts if find_payee_bank(item) == bank}

        async def fetch_in_turn(replicas: list[int]) -> None:
            missing_positions = positions
            for replica in replicas:
                missing_positions = await self.client.fetch_remittances(
                    replica, self.terminals[bank], missing_positions, EventKind.FINAL_REMITTANCE
                )

        others = [replica for replica in self.client.shuffle_replicas() if replica != bank]
        await asyncio.gather(fetch_in_turn([bank]), fetch_in_turn(others))

    async def fetch_statements(self, replica: int, account: Account) -> None:
        signer = self.terminals[account.bank]
        await self.client.fetch_statement(replica, signer, account)
        for day in range(1, DAY_COUNT + 1):
            await self.client.fetch_summary(replica, signer, account, day)

    async def verify_history(self) -> None:
        """Repeats every reference, then reads every balance, id, remittance, statement and feed."""
        client, terminals = self.client, self.terminals
        await asyncio.gather(*map(self.race_reference, self.payments))
        await self.execute_operations(
            [(terminals[account.bank], ReadBalance(account)) for account in self.accounts]
        )
        request_ids = iter(sorted(client.request_ids, key=lambda request: request.created_at))
        await asyncio.gather(
            *(self.repeat_lookups(request_ids) for _ in range(FINAL_LOOKUP_CONCURRENCY)),
            *map(self.fetch_credits, terminals),
            *(client.fetch_closed_day(self.admins[1], day + 1) for day in range(DAY_COUNT)),
        )
        pairs = itertools.product(client.shuffle_replicas(), self.accounts)
        await asyncio.gather(*itertools.starmap(self.fetch_statements, pairs))
        await asyncio.gather(
            *(
                client.fetch_feed(replica, signer, bank)
                for bank, signer in terminals.items()
                for replica in client.shuffle_replicas()[:3]
            )
        )


async def record_traffic(genesis: Genesis, schedule: Schedule) -> Record:
    """Runs the workload.

    A stage that times out leaves an incomplete record, which the checker rejects.
    """
    client = Client(genesis, random.Random())
    traffic = Traffic(client)
    async with client.open_connections():
        await client.sleep_until(schedule.start_us)
        with log_stage(client, "setup"):
            await asyncio.wait_for(traffic.create_accounts(), STAGE_TIMEOUT_S)
        start_us = schedule.start_us or client.get_time_us()
        traffic.end_us = start_us + int(schedule.duration_s * SECOND_US)
        with log_stage(client, "traffic"):
            timeout = asyncio.timeout(schedule.duration_s + schedule.drain_s)
            async with timeout, asyncio.TaskGroup() as tasks:
                tasks.create_task(traffic.run_administration(start_us))
                tasks.create_task(traffic.replace_keys(start_us, schedule.key_replacement))
                tasks.create_task(traffic.send_probes(tasks))
                await traffic.send_bursts(tasks, schedule.rate)
        with log_stage(client, "verification"):
            await asyncio.wait_for(traffic.verify_history(), STAGE_TIMEOUT_S)
    return client.record


@contextlib.contextmanager
def log_stage(client: Client, name: str) -> Iterator[None]:
    """Prints the stage's duration, and continues after its timeout."""
    start_us, result = client.get_time_us(), "finished"
    try:
        yield
    except TimeoutError:
        result = "timed out"
    duration_s = (client.get_time_us() - start_us) / SECOND_US
    print(f"{name} {result} after {duration_s:.1f} s", file=sys.stderr)
