"""A return by name debits the only credit that matches it, also if its payer reuses references."""

import datetime
import re
import threading
import time
import uuid

import pytest
from hub import Hub, prune_history, read_final_statuses, run_hub_cluster
from iso_messages import BICS, format_agent
from local_cluster import wait_until
from test_message_parts import add_supplement
from test_originals import (
    ACCEPTANCE,
    ANSWER,
    ENQUIRY,
    RECALL,
    format_about,
    format_date,
    format_ids,
    format_payment,
    format_return,
    format_returns,
    list_events,
)

# With these lifetimes, bank 0 can reuse a reference after seconds instead of a week.
INSTANT_LIFETIME_S = 3


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    # Later rules bind the `TxId` of an instant payment for its day.
    parameters = {"references": {"window_us": 10**6, "capacity": 1_000}, "rules_version": 5}
    with run_hub_cluster(directory, INSTANT_LIFETIME_S, **parameters) as cluster:
        for bank in (1, 2):
            limits = ["--bank", bank, "--window-minutes", 2 * 24 * 60, "--capacity", 1_000]
            cluster.submit_proposal(tmp_path_factory.mktemp("limits"), "reference-limits", *limits)
        yield cluster


@pytest.fixture(scope="module")
def hubs(network):
    return [Hub(url) for url in network.gateway_urls]


def wait_for_search(hub, name, position):
    enquiry = format_about(ENQUIRY, format_ids(transaction=name), payer=0)
    wait_until(lambda: hub.post_message(enquiry)[0].findtext("{*}ClrSysRef") == position)


def pay_again(network, hubs, name, amount, earlier_positions):
    """Return the position of a new credit to bank 1 under `name`."""
    client, positions = network.create_client(), []

    def has_settled():
        result = client.submit_request(client.sign_transfer("0-5", "1-5", amount, reference=name))
        positions[:] = ["{}:{}".format(*result.receipt.position)] * (result.status == "settled")
        return positions and positions[0] not in earlier_positions

    wait_until(has_settled)
    wait_for_search(hubs[1], name, positions[0])
    return positions[0]


def format_amount(text):
    return f'<OrgnlIntrBkSttlmAmt Ccy="EUR">{text}</OrgnlIntrBkSttlmAmt>'


def find_original(hubs, ids, return_id, payee=1):
    """Return the position of the credit that a return has debited."""
    message = format_returns(format_return(ids, return_id=return_id, payee=payee))
    assert read_final_statuses(hubs[payee], message) == ["ACSC"]
    return hubs[0].find_event("return", f'reference="{return_id}"').get("original")


def test_a_return_that_matches_two_credits_takes_neither(network, hubs):
    name, positions = format_ids(transaction="T"), []
    for amount in (300, 200, 400, 200):
        positions.append(pay_again(network, hubs, "T", amount, positions))
        if len(positions) == 1:
            assert find_original(hubs, name, "R0") == positions[0]
    credit = network.read_credit("0-5")
    for ids, earlier in [(name, positions[2]), (name + format_amount(2), positions[1])]:
        for return_id in ("R1", None):
            [status] = hubs[1].post_message(format_returns(format_return(ids, return_id=return_id)))
            assert status.findtext("{*}TxSts") == "PDNG"
            assert f"{earlier} and {positions[3]} both match" in status.findtext(".//{*}AddtlInf")
    # A return that settled before the reuse keeps its result.
    assert find_original(hubs, name, "R0") == positions[0]
    assert network.read_credit("0-5") == credit
    assert find_original(hubs, name + format_amount(3), "R2") == positions[0]
    assert (
        find_original(hubs, format_ids(transaction="T", position=positions[1]), "R1")
        == positions[1]
    )


def pay_instantly(hubs, name, date, answer):
    """Pay bank 2, which gives `answer`, once `name` is free. Return the position of the result."""
    marker, results = str(uuid.uuid4()), []

    def answer_reservation():
        events = (own for own in hubs[2].stream_events() if marker in "".join(own.itertext()))
        reservation = next(events).get("position")
        elements = f"{answer}<ClrSysRef>{reservation}</ClrSysRef>"
        results.extend(hubs[2].post_message(format_about(ANSWER, "", elements)))

    def has_result():
        now = datetime.datetime.now(datetime.UTC).isoformat()
        elements = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>"
        message = format_payment(1, name, has_uetr=False, payee=2).replace("invoice", marker)
        message = message.replace("<ChrgBr>", f"{elements}<AccptncDtTm>{now}</AccptncDtTm><ChrgBr>")
        message = re.sub("(?<=<IntrBkSttlmDt>)[^<]*", date, message)
        if hubs[0].read_statuses(message) in (["ACSC"], ["RJCT MS03"]):
            return True
        # Each attempt renews the earlier payment's record.
        time.sleep(INSTANT_LIFETIME_S + 2)
        return False

    threading.Thread(target=answer_reservation, daemon=True).start()
    wait_until(has_result)
    wait_until(lambda: results)
    return results[0].findtext("{*}ClrSysRef")


def test_a_date_tells_two_credits_apart(hubs):
    name = format_ids("E1", "D")

    def read_status(date, group=""):
        ids = group + name + format_date(date)
        return hubs[2].read_statuses(format_returns(format_return(ids, return_id="D0", payee=2)))

    first = pay_instantly(hubs, "D", "2021-01-01", ACCEPTANCE)
    wait_for_search(hubs[2], "D", first)
    # It may concern a pruned credit.
    assert read_status("2020-01-01") == ["PDNG NOOR"]
    group = "<OrgnlGrpInf><OrgnlMsgId>M2</OrgnlMsgId></OrgnlGrpInf>"
    assert read_status("2021-01-01", group) == ["PDNG NOOR"]
    second = pay_instantly(hubs, "D", "2022-01-01", ACCEPTANCE)
    wait_for_search(hubs[2], "D", second)
    pay_instantly(hubs, "D", "2021-01-01", "<TxSts>RJCT</TxSts>")
    assert read_status("2021-06-01") == ["PDNG NOOR"]
    for date, expected in [("2021-01-01", first), ("2022-01-01", second)]:
        assert find_original(hubs, name + format_date(date), date, payee=2) == expected


def test_a_late_return_with_a_space_in_its_id_is_rejected(network, hubs, tmp_path):
    """Bank 3 returns, since a dated record prolongs all later ones of its bank."""
    network.submit_proposal(tmp_path, "agents", "--set", "DDDDITMMXXX=3-5")
    client = network.create_client()
    position = client.submit_request(client.sign_transfer("0-5", "3-5", 100)).receipt.position
    time.sleep(INSTANT_LIFETIME_S)
    network.read_credit("0-1")
    late = format_return(format_ids(position="{}:{}".format(*position)), return_id="R 17")
    message = format_returns(late).replace(BICS[1], "DDDDITMMXXX")
    assert hubs[3].read_statuses(message) == ["RJCT TM01"]


@pytest.mark.xfail(strict=False, raises=pytest.RaisesExc(AssertionError, match="^B4252"))
def test_a_faulty_copy_of_a_recall_is_not_rejected_after_its_record_has_expired(network, hubs):
    """It passes while the record is retained, as it is after the next test."""
    pay_again(network, hubs, "G", 100, [])
    recall = format_about(RECALL, format_ids(transaction="G"), number=21)
    assert read_final_statuses(hubs[0], recall) == ["ACTC"]
    time.sleep(INSTANT_LIFETIME_S)
    network.read_credit("0-1")
    statuses = hubs[0].read_statuses(add_supplement(recall))
    assert statuses != ["RJCT CH17"], "B4252: it was delivered"


def test_a_recall_is_not_delivered_again_after_its_record_has_expired(network, hubs):
    position = pay_again(network, hubs, "C", 100, [])
    recall = format_about(RECALL, format_ids(transaction="C"), number=18)
    assert read_final_statuses(hubs[0], recall) == ["ACTC"]
    time.sleep(INSTANT_LIFETIME_S)
    network.read_credit("0-1")
    assert read_final_statuses(hubs[0], recall) == ["PDNG AM05"]
    assert len(list_events(hubs, 1, "recall", "F18", 19)) == 1
    # The same bytes then concern another payment.
    pay_again(network, hubs, "C", 100, [position])
    wait_until(lambda: hubs[0].read_statuses(recall) == ["ACTC"])


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="^B1518"))
def test_a_recall_is_not_delivered_again_after_its_claim_is_pruned(network, hubs, tmp_path):
    """It shortens the retention, so it is the last test."""
    pay_again(network, hubs, "E", 100, [])
    parties = format_agent("DbtrAgt", 0) + format_agent("CdtrAgt", 1)
    ids = format_ids(transaction="E") + format_date("2020-01-01")
    recall = format_about(RECALL, f"{ids}<OrgnlTxRef>{parties}</OrgnlTxRef>", number=20)
    assert read_final_statuses(hubs[0], recall) == ["ACTC"]
    prune_history(network, tmp_path, hubs[1], pay_again(network, hubs, "F", 100, []))
    time.sleep(INSTANT_LIFETIME_S)
    network.read_credit("0-1")
    assert hubs[0].read_statuses(recall) != ["ACTC"], "B1518: it is delivered again"
