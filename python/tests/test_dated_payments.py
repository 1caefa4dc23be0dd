"""Payments with a date, an acceptance time, a deadline or a final rejection."""

from datetime import UTC, datetime, timedelta

import pytest
from local_cluster import create_cluster, run_cluster, wait_until

import wulan


def test_terms_decide_what_a_repeat_gets(network):
    client, now = network.create_client(), datetime.now(UTC)
    assert client.read_reference_rules() == wulan.ReferenceRules("UTC0", 604_800e6, 900e6)
    for reference, terms, expected in [
        ("A", {"date": now.date()}, ("settled", None)),
        ("A", {"accepted_at": now}, ("settled", None)),
        ("B", {"accepted_at": now - timedelta(hours=1)}, ("unknown", "payment_expired")),
        ("B", {"date": now.date() + timedelta(days=2)}, ("unknown", "payment_postdated")),
        (
            "B",
            {"deadline": now - timedelta(hours=1), "is_rejection_final": True},
            ("rejected", "deadline_passed"),
        ),
        ("B", {}, ("rejected", "deadline_passed")),
    ]:
        result = client.submit_request(
            client.sign_transfer("0-1", "1-1", 5, reference=reference, **terms)
        )
        assert (result.status, result.code) == expected, terms
    assert network.read_credit("1-1") == 5
    settled, rejected, unused = map(client.read_reference_result, "ABC")
    assert settled.position == client.look_up_reference("A").position
    assert (rejected.status, rejected.receipt.rejection) == ("rejected", "deadline_passed")
    assert (unused.status, unused.code) == ("unknown", "unused_reference")
    assert client.look_up_reference("B") is None


def test_terms_that_would_be_ignored_or_guessed_are_errors(network):
    client, now = network.create_client(), datetime.now(UTC)
    for options, error, message in [
        ({"date": now.date()}, ValueError, "need a reference"),
        ({"reference": "A", "date": now}, TypeError, "without a time"),
        ({"reference": "A", "deadline": now.date()}, TypeError, "expected a datetime"),
        ({"reference": "A", "date": now.date(), "accepted_at": now}, ValueError, "either"),
        ({"reference": "A", "accepted_at": now.replace(tzinfo=None)}, ValueError, "no time zone"),
    ]:
        with pytest.raises(error, match=message):
            client.sign_transfer("0-1", "1-1", 5, **options)


def test_a_lookup_finds_the_settlement_after_many_repeats_of_an_older_rejection(tmp_path):
    lifetime_us = 2_000_000
    create_cluster(tmp_path, references={"window_us": lifetime_us, "capacity": 1_000})
    with run_cluster(tmp_path) as network:
        client = network.create_client()

        def pay_until_expired(amount, count):
            for _ in range(count):
                request = client.sign_transfer(
                    "0-1", "1-1", amount, reference="A", is_rejection_final=True
                )
                result = client.submit_request(request)
            expires_at = result.receipt.ledger_time_us + lifetime_us
            wait_until(lambda: client.read_balance("0-1").receipt.ledger_time_us > expires_at)
            return result

        # One search reads at most 256 blocks.
        assert pay_until_expired(2**40, 260).status == "rejected"
        expected = pay_until_expired(1, 1).receipt.position
        result = client.read_reference_result("A")
        assert (result.status, result.position) == ("settled", expected)
