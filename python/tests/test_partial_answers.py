"""Correct replicas may lag, and refuse a whole query for its first block. Proxies do the same."""

import collections
import contextlib
import hashlib
import re
import struct
import time

import pytest
from hub import Hub, format_followup, read_final_statuses, run_hub_cluster
from iso_messages import create_uetr, format_pacs_008
from local_cluster import run_cluster, wait_until
from lying_replica import (
    ANSWER_MESSAGE,
    CREDIT,
    NOT_AUTHORIZED,
    RECEIPTS,
    REFUSAL_MESSAGE,
    STATUSES,
    STATUSES_ANSWER,
    TOO_OLD,
    LyingReplica,
)
from test_contradictory_values import MALFORMED_DATE
from test_originals import (
    ENQUIRY,
    format_about,
    format_ids,
    format_payment,
    format_return,
    format_returns,
    settle_payment,
)
from test_return_and_recall_statuses import run_return_file
from test_reused_references import pay_again, wait_for_search

PAGE_QUERIES = [2, 19, 20]
MAX_STALENESS_S, MIN_REUSE_DELAY_S = 5, 30


class PartialReplica(LyingReplica):
    query_numbers = (RECEIPTS, STATUSES, CREDIT, *PAGE_QUERIES)
    refuses_batches, stale_numbers, stale_until = False, (), 0
    stale_height, stale_status = 1, bytes(1)

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.query_counts = collections.Counter()

    def is_lie_due(self, kind):
        self.query_counts[kind] += 1
        if kind[0] == RECEIPTS:
            return self.refuses_batches and struct.unpack_from("<I", kind, 1)[0] > 1
        is_stale = kind[0] in self.stale_numbers and time.monotonic() < self.stale_until
        return is_stale and (kind[0] == STATUSES or kind in self.answers[kind[0]])

    def create_lie(self, kind):
        if kind[0] == RECEIPTS:
            return REFUSAL_MESSAGE, bytes([TOO_OLD])
        if kind[0] == STATUSES:
            # By default, every reference was unused at height 1.
            [count] = struct.unpack_from("<I", kind, 1)
            header = struct.pack("<BQI", STATUSES_ANSWER, self.stale_height, count)
            return ANSWER_MESSAGE, header + self.stale_status * count
        return ANSWER_MESSAGE, self.answers[kind[0]][kind]


def start_lag(proxies, query_numbers, duration_s=MAX_STALENESS_S):
    for proxy in proxies:
        proxy.stale_numbers, proxy.stale_until = query_numbers, time.monotonic() + duration_s


def count_searches(proxy, hub, message):
    """Return the statuses of `message`, and the queries that `proxy` got for each credit."""
    proxy.query_counts.clear()
    statuses, counts = hub.read_statuses(message), dict(proxy.query_counts)
    return statuses, [count for kind, count in counts.items() if kind[0] == CREDIT]


@contextlib.contextmanager
def run_proxied_cluster(tmp_path_factory, **parameters):
    directory = tmp_path_factory.mktemp("cluster")
    # Bank 0 can reuse a reference after a second.
    limits = {"window_us": 10**6, "capacity": 1_000}
    with run_hub_cluster(directory, 60, references=limits, **parameters) as cluster:
        options = ["--bank", 1, "--window-minutes", 2 * 24 * 60, "--capacity", 1_000]
        cluster.submit_proposal(tmp_path_factory.mktemp("limits"), "reference-limits", *options)
        cluster_id = bytes.fromhex(cluster.cluster.id)
    proxies = [PartialReplica(directory / f"bank-{bank}", cluster_id, 0) for bank in range(4)]
    with contextlib.ExitStack() as stack:
        for proxy in proxies:
            stack.enter_context(proxy.serve_terminals())
        cluster = stack.enter_context(run_cluster(directory, has_gateways=True))
        yield cluster, [Hub(url) for url in cluster.gateway_urls], proxies


@pytest.fixture(scope="module")
def proxied_cluster(tmp_path_factory):
    with run_proxied_cluster(tmp_path_factory) as started:
        yield started


@pytest.fixture(scope="module")
def earlier_cluster(tmp_path_factory):
    """Its ledger takes the spellings of an id for different references."""
    with run_proxied_cluster(tmp_path_factory, rules_version=6) as started:
        yield started


@pytest.fixture(scope="module")
def old_position(proxied_cluster):
    """That of a credit whose reference `E` may be reused by now."""
    network, hubs, _ = proxied_cluster
    position = pay_again(network, hubs, "E", 500, [])
    time.sleep(MIN_REUSE_DELAY_S)
    return position


# The tests that reuse a reference come first: no record expires before an earlier, dated one.
def test_a_large_enquiry_searches_only_once_for_most_old_credits(proxied_cluster, old_position):
    _, hubs, proxies = proxied_cluster
    enquiry, transaction_count = format_about(ENQUIRY, format_ids(transaction="E"), payer=0), 400
    transaction = re.search("<TxInf>.*</TxInf>", enquiry)[0]
    enquiry = enquiry.replace(transaction, transaction * transaction_count)

    def has_avoided_second_searches():
        """A search repeats its query while another replica is slow."""
        statuses, query_counts = count_searches(proxies[1], hubs[1], enquiry)
        print(query_counts)
        return set(statuses) == {"ACSC"} and sum(query_counts) < 2 * transaction_count

    wait_until(has_avoided_second_searches)


def test_an_enquiry_waits_for_a_later_credit_with_the_same_id(proxied_cluster, old_position):
    network, hubs, proxies = proxied_cluster
    position = pay_again(network, hubs, "E", 500, [old_position])
    # The proxies replay their first answers.
    start_lag(proxies, [CREDIT])
    [status] = hubs[1].post_message(format_about(ENQUIRY, format_ids(transaction="E"), payer=0))
    assert status.findtext("{*}ClrSysRef") != old_position
    wait_for_search(hubs[1], "E", position)


def test_a_lookup_takes_no_earlier_payment_from_lagging_replicas(proxied_cluster, monkeypatch):
    network, hubs, proxies = proxied_cluster
    first_position = pay_again(network, hubs, "L", 500, [])
    position = pay_again(network, hubs, "L", 500, [first_position])
    height, index = map(int, first_position.split(":"))
    monkeypatch.setattr(PartialReplica, "stale_height", height)
    monkeypatch.setattr(PartialReplica, "stale_status", struct.pack("<BQI", 1, height, index))
    client = network.create_client()
    start_lag(proxies, [STATUSES], 2)
    assert "{}:{}".format(*client.look_up_reference("L").position) == position
    start_lag(proxies, [STATUSES], 2)
    receipt = network.run_command("lookup", "--reference", "L")["receipt"]
    assert receipt["certificate"]["header"]["height"] == int(position.split(":")[0])


def test_a_file_waits_for_a_later_credit_with_the_same_id(proxied_cluster, tmp_path):
    network, hubs, proxies = proxied_cluster
    path, name = tmp_path / "return.xml", format_ids(transaction="T")
    first_position = pay_again(network, hubs, "T", 500, [])
    for proxy in proxies:
        proxy.answers.clear()
    # The proxies store the pages that this run reads.
    run_return_file(network, path, name, "R2")
    pay_again(network, hubs, "T", 500, [first_position])
    start_lag(proxies, PAGE_QUERIES)
    assert "has 2 credits" in run_return_file(network, path, name, "R3", exit_code=1)["error"]


@pytest.mark.parametrize(("first_id", "copy_id"), [("A1", "A 1"), ("B 1", "B1")])
def test_a_lagging_status_pays_no_other_spelling(earlier_cluster, tmp_path, first_id, copy_id):
    network, hubs, proxies = earlier_cluster
    assert hubs[0].read_statuses(format_payment(2, first_id, has_uetr=False)) == ["ACSC"]
    credit, path = network.read_credit("1-5"), tmp_path / "copy.xml"
    path.write_text(format_payment(2, copy_id, has_uetr=False))
    start_lag(proxies, [STATUSES], 1)
    assert hubs[0].read_statuses(path.read_text()) == ["PDNG NARR"]
    start_lag(proxies, [STATUSES], 2)
    network.run_command("transfer", "--file", path, exit_code=5)
    assert network.read_credit("1-5") == credit


def test_a_lagging_status_pays_no_return_under_another_name(proxied_cluster, tmp_path):
    network, hubs, proxies = proxied_cluster
    position, key_path = settle_payment(hubs, 4), network.directory / "bank-1/terminal.key"
    # Release 0.5.0 derives this reference from the MsgId and the UETR, and makes no claim.
    ids = struct.pack("<I3sBI36sI", 3, b"M&1", 1, 36, create_uetr(4).encode(), 0)
    reference = "M" + hashlib.sha256(b"\x11message-reference" + ids).hexdigest()[:30]
    options = ["--original", position, "--reason", "AC04", "--amount", 100]
    network.run_command("return", *options, "--reference", reference, key_path=key_path)
    path, name = tmp_path / "copy.xml", format_ids(position=position)
    start_lag(proxies, [STATUSES], 1)
    assert hubs[1].read_statuses(format_returns(format_return(name))) == ["PDNG NARR"]
    start_lag(proxies, [STATUSES], 2)
    run_return_file(network, path, name, None, exit_code=5)


def test_an_enquiry_by_a_transaction_id_takes_no_lagging_status(proxied_cluster):
    _, hubs, proxies = proxied_cluster
    assert hubs[0].read_statuses(format_payment(3, "T-3", has_uetr=False)) == ["ACSC"]
    start_lag(proxies, [STATUSES], 1)
    assert hubs[0].read_statuses(format_about(ENQUIRY, format_ids(transaction="T-3"))) == ["ACSC"]


def test_a_malformed_return_searches_only_the_credits_of_its_payer(proxied_cluster):
    _, hubs, proxies = proxied_cluster
    settle_payment(hubs, 5)
    message = format_returns(format_return(format_ids(number=5) + MALFORMED_DATE))

    def has_searched_one_bank():
        """A replica that lags behind the credit makes it search all banks."""
        statuses, query_counts = count_searches(proxies[1], hubs[1], message)
        assert statuses == ["RJCT DT01"]
        return len(query_counts) == 1

    wait_until(has_searched_one_bank)


def test_a_refused_batch_of_receipts_skips_no_comparison(proxied_cluster, monkeypatch):
    _, hubs, proxies = proxied_cluster
    numbers = range(100, 120)
    payments = format_pacs_008(*[(number, "5") for number in numbers])
    assert read_final_statuses(hubs[0], payments) == ["ACSC"] * len(numbers)
    transactions = "</TxInf><TxInf>".join(format_ids("OTHER", number=own) for own in numbers)
    enquiry = format_followup(ENQUIRY, 1).replace(format_ids(number=1), transactions)
    for proxy in proxies:
        monkeypatch.setattr(proxy, "refuses_batches", True)

    def has_refused_comparisons():
        assert "ACSC" not in hubs[0].read_statuses(enquiry)
        return proxies[0].lie_counts[RECEIPTS] > 5

    wait_until(has_refused_comparisons)


def test_an_upgraded_replica_denies_an_earlier_credit_with_its_own_code(proxied_cluster):
    """After the code of release 0.5.0, each return waits for the slowest replica."""
    _, hubs, proxies = proxied_cluster
    settle_payment(hubs, 1, "T-1", has_uetr=False)
    message = format_returns(format_return(format_ids(transaction="T-1"), return_id="R1"))
    assert read_final_statuses(hubs[1], message) == ["ACSC"]
    refusals = [item for proxy in proxies for item in [*proxy.refusals.items()]]
    # That query has a bank number that no payer can have.
    codes = {code for kind, code in refusals if kind.startswith(bytes([CREDIT, 255, 255]))}
    assert codes
    assert NOT_AUTHORIZED not in codes
