"""Payments from before an upgrade, which must keep their results after it."""

import json
from datetime import UTC, datetime, timedelta

import wulan

from .cluster import Cluster

# Credits to this account of bank 1 need its acceptance.
RESERVING_ACCOUNT = 10
OVERDRAFT = 10**12
UETR = "0f8fad5b-d9cb-469f-a165-70867728950e"


def create_cluster(directory, member_count):
    cluster = Cluster(directory, member_count, "learned")
    genesis = json.loads((directory / "genesis.json").read_text())
    accounts = {"first_account": RESERVING_ACCOUNT, "last_account": RESERVING_ACCOUNT}
    genesis["parameters"]["acceptance_rules"] = {"1": accounts | {"timeout_us": 300_000_000}}
    for path in directory.glob("**/genesis.json"):
        path.write_text(json.dumps(genesis))
    for member in cluster.members:
        cluster.erase_data(member)
    return cluster


def create_client(cluster, bank, timeout_s=120):
    home = cluster.get_home(bank)
    genesis = wulan.read_cluster(home / "genesis.json")
    return wulan.Client(genesis, wulan.read_key(home / "terminal.key"), timeout_s=timeout_s)


def read_balance(client, account):
    return client.read_balance(account).receipt.balance


def get_first_position(result):
    return result.receipt.first_position or result.receipt.position


class EarlierPayments:
    """Bank 0 pays one reference of each kind from account 0-5."""

    def __init__(self, cluster):
        self.cluster, now = cluster, datetime.now(UTC)
        self.orders = [
            ("1-5", 1, {"reference": "standard"}),
            ("1-5", 2, {"reference": UETR}),
            ("1-5", 4, {"reference": "dated", "date": (now - timedelta(minutes=10)).date()}),
            ("1-5", 8, {"reference": "instant", "accepted_at": now}),
            ("1-5", OVERDRAFT, {"reference": "rejected", "is_rejection_final": True}),
        ]
        client = create_client(cluster, 0)
        self.balance = read_balance(client, "0-5") - 15
        self.results = self.submit_orders(client, self.orders)
        assert [result.code for result in self.results] == [None] * 4 + ["insufficient_funds"]

    @staticmethod
    def submit_orders(client, orders):
        return client.submit_requests(
            [client.sign_transfer("0-5", to, amount, **terms) for to, amount, terms in orders]
        )

    def check_repeats(self):
        client = create_client(self.cluster, 0)
        repeats = self.submit_orders(client, self.orders)
        for first, repeat in zip(self.results, repeats, strict=True):
            assert (repeat.status, repeat.code) == (first.status, first.code), repeat
            assert first.code or get_first_position(repeat) == get_first_position(first), repeat
        changed = self.submit_orders(client, [(to, 3, terms) for to, _, terms in self.orders])
        assert {result.code for result in changed} == {"reference_conflict"}, changed
        assert read_balance(client, "0-5") == self.balance

    def open_reservation(self):
        """Its payee has five minutes to accept it."""
        self.reserved_order = (f"1-{RESERVING_ACCOUNT}", 16, {"reference": "reserved"})
        payer, payee = create_client(self.cluster, 0, timeout_s=1), create_client(self.cluster, 1)

        def find_reservations():
            self.submit_orders(payer, [self.reserved_order])
            pages = payee.stream_feed(1, start=(height, 0), follow=False, with_events=True)
            events = [event for page in pages for event in page.events]
            self.reservations = [own for own in events if isinstance(own, wulan.Reservation)]
            return self.reservations

        height = self.cluster.get_status(1)["certified_height"]
        self.cluster.wait_until("the reservation is open", find_reservations)

    def accept_reservation(self):
        (position,) = [reservation.position for reservation in self.reservations]
        result = create_client(self.cluster, 1).answer_reservations(accept=[position])[position]
        assert result.status == wulan.Status.SETTLED, result
        self.orders.append(self.reserved_order)
        self.results.append(result)
        self.balance -= 16
