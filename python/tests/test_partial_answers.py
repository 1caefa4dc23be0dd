"""Correct replicas may lag, and refuse a whole query for its first block. Proxies do the same."""

import contextlib
import struct
import time

import pytest
from hub import Hub, format_followup, read_final_statuses, run_hub_cluster
from iso_messages import format_pacs_008
from local_cluster import run_cluster, wait_until
from lying_replica import (
    ANSWER_MESSAGE,
    CREDIT,
    NOT_AUTHORIZED,
    RECEIPTS,
    REFUSAL_MESSAGE,
    TOO_OLD,
    LyingReplica,
)
from test_originals import ENQUIRY, format_ids, format_return, format_returns, settle_payment
from test_return_and_recall_statuses import run_return_file
from test_reused_references import pay_again

PAGE_QUERIES = [2, 19, 20]
MAX_STALENESS_S = 5


class PartialReplica(LyingReplica):
    query_numbers = (RECEIPTS, CREDIT, *PAGE_QUERIES)
    refuses_batches, stale_until = False, 0

    def is_lie_due(self, kind):
        if kind[0] == RECEIPTS:
            return self.refuses_batches and struct.unpack_from("<I", kind, 1)[0] > 1
        is_stale = kind[0] in PAGE_QUERIES and time.monotonic() < self.stale_until
        return is_stale and kind in self.answers[kind[0]]

    def create_lie(self, kind):
        if kind[0] == RECEIPTS:
            return REFUSAL_MESSAGE, bytes([TOO_OLD])
        return ANSWER_MESSAGE, self.answers[kind[0]][kind]


@pytest.fixture(scope="module")
def proxied_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    # Bank 0 can reuse a reference after a second.
    limits = {"window_us": 10**6, "capacity": 1_000}
    with run_hub_cluster(directory, 60, references=limits) as cluster:
        options = ["--bank", 1, "--window-minutes", 2 * 24 * 60, "--capacity", 1_000]
        cluster.submit_proposal(tmp_path_factory.mktemp("limits"), "reference-limits", *options)
        cluster_id = bytes.fromhex(cluster.cluster.id)
    proxies = [PartialReplica(directory / f"bank-{bank}", cluster_id, 0) for bank in range(4)]
    with contextlib.ExitStack() as stack:
        for proxy in proxies:
            stack.enter_context(proxy.serve_terminals())
        cluster = stack.enter_context(run_cluster(directory, has_gateways=True))
        yield cluster, [Hub(url) for url in cluster.gateway_urls], proxies


def test_a_file_waits_for_a_later_credit_with_the_same_id(proxied_cluster, tmp_path):
    """It is the first test, since no record expires before that of an earlier, dated payment."""
    network, hubs, proxies = proxied_cluster
    path, name = tmp_path / "return.xml", format_ids(transaction="T")
    first_position = pay_again(network, hubs, "T", 500, [])
    for proxy in proxies:
        proxy.answers.clear()
    # The proxies store the pages that this run reads.
    run_return_file(network, path, name, "R2")
    pay_again(network, hubs, "T", 500, [first_position])
    for proxy in proxies:
        proxy.stale_until = time.monotonic() + MAX_STALENESS_S
    assert "has 2 credits" in run_return_file(network, path, name, "R3", exit_code=1)["error"]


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
