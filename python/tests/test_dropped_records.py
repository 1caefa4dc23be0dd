"""A standard transaction repeats an instant one, whose record rules version 6 has dropped early."""

import concurrent.futures
import datetime
import itertools

import pytest
from hub import Hub, format_followup, run_hub_cluster
from iso_messages import BICS, CREATION_TIME, create_uetr, format_pacs_008
from local_cluster import wait_until
from test_final_statuses import DECLINE, INSTRUMENT, format_payment_with_id

INSTANT_LIFETIME_S = 8
# The bank retains as many instant records.
STANDARD_CAPACITY = 64
MESSAGES = {
    "same": format_pacs_008((1, "1")),
    "fallback": format_pacs_008((2, "1")),
    "id": format_payment_with_id("T1"),
    "file": format_pacs_008((3, "1")),
    "rejected": format_pacs_008((4, "99999999")),
    "rejected id": format_payment_with_id("T2").replace('">1<', '">99999999<'),
    "reused id": format_payment_with_id("T3").replace('">1<', '">99999999<'),
    "declined": format_pacs_008((5, "1")).replace(BICS[1], BICS[2]),
    "instant": format_pacs_008((6, "1")),
}
acceptance_days = {}


def add_instrument(message, is_instant=False):
    """Only an acceptance time makes the transaction instant, and that is no part of its content."""
    time = f"<AccptncDtTm>{datetime.datetime.now(datetime.UTC).isoformat()}</AccptncDtTm>"
    return message.replace("<ChrgBr>", INSTRUMENT + time * is_instant + "<ChrgBr>")


def deliver_instant(hub, name, messages=MESSAGES):
    """On a slow machine a payment can miss its lifetime."""
    results = []

    def deliver_message():
        message = add_instrument(messages[name], is_instant=True)
        acceptance_days[name] = datetime.date.fromisoformat(message.split("<AccptncDtTm>")[1][:10])
        results[:] = hub.post_message(message)
        return results[0].findtext("{*}TxSts") != "PDNG"

    wait_until(deliver_message)
    return results[0]


def drop_instant_records(network, batch_length=4):
    """Pay until the bank retains no record from before this call."""
    client, numbers = network.create_client(), itertools.count()
    started_at = datetime.datetime.now(datetime.UTC)

    def has_dropped_records():
        now = datetime.datetime.now(datetime.UTC)
        client.submit_requests(
            client.sign_transfer("0-9", "3-9", 1, reference=f"F{number}", accepted_at=now)
            for number in itertools.islice(numbers, batch_length)
        )
        status = network.run_command("status", "--home", network.directory / "bank-0")
        retention_us = status["members"][0]["instant_references"]["retention_us"]
        # A record's time can be a second later than its payment's.
        return retention_us + 10**6 < (now - started_at).total_seconds() * 10**6

    wait_until(has_dropped_records)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    limits = {"window_us": 7 * 86_400 * 10**6, "capacity": STANDARD_CAPACITY}
    parameters = {"references": limits, "rules_version": 6}
    with run_hub_cluster(directory, INSTANT_LIFETIME_S, **parameters) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def hub(network):
    return Hub(network.gateway_urls[0])


@pytest.fixture(scope="module", autouse=True)
def first_results(network, hub):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        futures = {name: executor.submit(deliver_instant, hub, name) for name in MESSAGES}
        payee = Hub(network.gateway_urls[2])
        payee.find_event("reservation", create_uetr(5))
        payee.post_message(format_followup("pacs.002.001.10", 5, DECLINE, 0))
    results = {name: future.result() for name, future in futures.items()}
    statuses = [result.findtext("{*}TxSts") for result in results.values()]
    rejected_names = ("rejected", "rejected id", "reused id", "declined")
    assert statuses == ["RJCT" if name in rejected_names else "ACSC" for name in MESSAGES]
    drop_instant_records(network)
    return results


@pytest.fixture
def expect_no_credit(network):
    credit = network.read_credit("1-5")
    yield
    assert network.read_credit("1-5") == credit


@pytest.mark.parametrize("name", ["same", "id"])
def test_a_standard_repeat_gets_the_first_settlement(hub, first_results, name, expect_no_credit):
    for _ in range(2):
        (result,) = hub.post_message(add_instrument(MESSAGES[name]))
        assert result.findtext("{*}ClrSysRef") == first_results[name].findtext("{*}ClrSysRef")


def test_a_fallback_to_another_instrument_is_a_conflict(hub, expect_no_credit):
    for _ in range(2):
        assert hub.read_statuses(MESSAGES["fallback"]) == ["RJCT AM05"]
    assert hub.read_statuses(format_followup("pacs.028.001.03", 2)) == ["ACSC"]


def test_a_file_gets_the_first_settlement(network, tmp_path, expect_no_credit):
    path = tmp_path / "message.xml"
    path.write_text(add_instrument(MESSAGES["file"]))
    assert network.run_command("transfer", "--file", path, "--dry-run")["pay"]["count"] == 0
    assert network.run_command("transfer", "--file", path)["rows"]["settled_earlier"] == 1


def test_a_rejection_stays_final(hub, expect_no_credit):
    corrected = MESSAGES["rejected"].replace("99999999", "1")
    for message in (corrected, MESSAGES["declined"]):
        (result,) = hub.post_message(add_instrument(message))
        assert result.findtext("{*}TxSts") == "RJCT"
    (result,) = hub.post_message(format_followup("pacs.028.001.03", 5, payer=0))
    assert result.findtext("{*}TxSts") == "RJCT"


@pytest.mark.parametrize(("name", "day_count"), [("rejected id", 0), ("reused id", 1)])
def test_a_rejection_under_an_id_answers_no_transaction_of_an_earlier_day(
    hub, name, day_count, expect_no_credit
):
    """The earlier day's payment with that id may have settled."""
    day = acceptance_days[name] - datetime.timedelta(days=day_count)
    message = add_instrument(MESSAGES[name]).replace(f">{CREATION_TIME[:10]}<", f">{day}<")
    for _ in range(2):
        assert hub.read_statuses(message) == ["PDNG NARR" if day_count else "RJCT AM04"]


def test_a_new_standard_transaction_settles(hub):
    assert hub.read_statuses(format_pacs_008((7, "1"))) == ["ACSC"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="B810: no search precedes it")
def test_an_instant_repeat_gets_the_first_settlement(hub, first_results):
    first, result = first_results["instant"], deliver_instant(hub, "instant")
    assert result.findtext("{*}ClrSysRef") == first.findtext("{*}ClrSysRef")


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="^B4251"))
def test_a_retained_rejection_answers_no_transaction_of_an_earlier_day(hub):
    """The earlier day's payment with that id may have settled."""
    message = MESSAGES["reused id"].replace("T3", "T4")
    assert deliver_instant(hub, "retained", {"retained": message}).findtext("{*}TxSts") == "RJCT"
    day = acceptance_days["retained"] - datetime.timedelta(days=1)
    message = add_instrument(message).replace(f">{CREATION_TIME[:10]}<", f">{day}<")
    assert hub.read_statuses(message) != ["RJCT AM04"], "B4251: it gets the later day's result"


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="^B4250"))
def test_an_enquiry_does_not_get_the_rejection_of_a_settled_payments_repeat(network, hub):
    messages = {"enquired": format_pacs_008((8, "1"))}
    assert deliver_instant(hub, "enquired", messages).findtext("{*}TxSts") == "ACSC"
    drop_instant_records(network)
    # The repeat finds no funds, so this is the last test.
    client = network.create_client()
    balance = client.read_balance("0-5").receipt.balance
    assert client.submit_request(client.sign_transfer("0-5", "0-9", balance)).status == "settled"
    deliver_instant(hub, "enquired", messages)
    statuses = hub.read_statuses(format_followup("pacs.028.001.03", 8))
    assert statuses != ["RJCT AM04"], "B4250: the payment has settled"
