"""Payments with a date, an acceptance time, a deadline or a final rejection."""

from datetime import UTC, datetime, timedelta

import pytest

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
