"""A standard fallback of the previous day has other spaces in its id than its instant payment."""

import datetime
import time

import pytest
from hub import Hub, run_hub_cluster
from iso_messages import CREATION_TIME
from test_final_statuses import INSTRUMENT, format_payment_with_id

INSTANT_LIFETIME_S = 5
DAY_S = 86_400


@pytest.mark.parametrize(("rules_version", "expected"), [(6, "PDNG NARR"), (7, "ACSC")])
def test_a_respaced_fallback_does_not_pay_after_midnight(tmp_path, rules_version, expected):
    midnight = int(time.time()) + 20
    offset_s = (midnight + DAY_S // 2) % DAY_S - DAY_S // 2
    zone = datetime.timezone(datetime.timedelta(seconds=-offset_s))
    rule = f"AAA{'-' * (offset_s < 0)}{datetime.timedelta(seconds=abs(offset_s))}"

    def format_payment(name, accepted_at, is_instant):
        time_element = f"<AccptncDtTm>{accepted_at.isoformat()}</AccptncDtTm>" * is_instant
        message = format_payment_with_id(name)
        message = message.replace("<ChrgBr>", INSTRUMENT + time_element + "<ChrgBr>")
        return message.replace(
            f"Dt>{CREATION_TIME[:10]}<", f"Dt>{accepted_at.astimezone(zone).date()}<"
        )

    with run_hub_cluster(
        tmp_path, INSTANT_LIFETIME_S, time_zone=rule, rules_version=rules_version
    ) as network:
        hub, spellings = Hub(network.gateway_urls[0]), {"INV 17": "INV17", "INV18": "INV 18"}
        # On a slow machine the day has ended, or a payment misses its lifetime.
        now = datetime.datetime.now(datetime.UTC)
        paid = [
            own
            for own in spellings
            if hub.read_statuses(format_payment(own, now, True)) == ["ACSC"]
        ]
        time.sleep(max(midnight - time.time(), INSTANT_LIFETIME_S) + 2)
        credit = network.read_credit("1-5")
        for name in paid:
            assert hub.read_statuses(format_payment(spellings[name], now, False)) == [expected]
        assert network.read_credit("1-5") == credit
