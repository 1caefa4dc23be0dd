"""No stated value is ignored, and no status stays pending after a moved agent or a closure."""

import concurrent.futures
import contextlib
import shutil

import pytest
from hub import Hub, format_followup, read_final_statuses, run_gateway, run_hub_cluster
from iso_messages import BICS, create_uetr, read_fields
from test_originals import (
    ACCEPTANCE,
    ANSWER,
    ENQUIRY,
    format_about,
    format_ids,
    format_payment,
    format_return,
    format_returns,
    settle_payment,
)
from test_return_and_recall_statuses import ORIGINAL_AMOUNT, change_directory, format_parties
from test_stated_values import format_group

DECLINE = "<TxSts>RJCT</TxSts>"
MOVED_BIC, UNKNOWN_BIC = "MMMMESMMXXX", "ZZZZDEFFXXX"


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with run_hub_cluster(tmp_path_factory.mktemp("cluster"), 60) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def hubs(network):
    return [Hub(url) for url in network.gateway_urls]


@pytest.fixture
def executor():
    with concurrent.futures.ThreadPoolExecutor() as pool:
        yield pool


def format_definition(name):
    return f"<OrgnlMsgNmId>{name}.001.09</OrgnlMsgNmId>"


def add_groups(message, *groups):
    """Each of `groups` has a message id and further elements."""
    name = "OrgnlGrpInfAndSts" if ANSWER in message else "OrgnlGrpInf"
    text = "".join(format_group(message_id, name, elements) for message_id, elements in groups)
    return message.replace("</GrpHdr>", "</GrpHdr>" + text)


RETURN_GROUP, PAYMENT_GROUP = format_definition("pacs.004"), format_definition("pacs.008")
REJECTED_GROUP = "<GrpSts>RJCT</GrpSts>"
MALFORMED_DATE = "<IntrBkSttlmDt>today</IntrBkSttlmDt>"


@pytest.mark.parametrize(
    ("number", "elements", "groups", "expected"),
    [
        (1, format_group("NOTPROVIDED", elements=RETURN_GROUP), [], "PDNG CH17"),
        (2, "", [("M&amp;1", RETURN_GROUP)], "PDNG CH17"),
        (3, "", [("M&amp;1", PAYMENT_GROUP), ("R", RETURN_GROUP)], "PDNG CH17"),
        (4, "", [("M&amp;1", REJECTED_GROUP)], "PDNG CH17"),
        (5, "", [("M&amp;1", REJECTED_GROUP), ("M2", REJECTED_GROUP)], "PDNG CH17"),
        (6, "", [("M2", ""), ("M3", "")], "PDNG NOOR"),
        (7, ORIGINAL_AMOUNT.replace(">5<", ">5.001<"), [], "PDNG AM12"),
        (8, "", [("M&amp;1", REJECTED_GROUP), ("M2", "<GrpSts>ACCP</GrpSts>")], "PDNG NOOR"),
    ],
)
def test_a_contradictory_answer_accepts_nothing(hubs, executor, number, elements, groups, expected):
    message = format_payment(number, f"T-{number}", has_uetr=False, payee=2)
    payment = executor.submit(hubs[0].read_statuses, message)
    hubs[2].find_event("reservation", f"T-{number}")
    name = format_ids(transaction=f"T-{number}")
    answer = add_groups(format_about(ANSWER, name, ACCEPTANCE + elements, payer=0), *groups)
    assert hubs[2].read_statuses(answer) == [expected]
    decline = format_about(ANSWER, name, DECLINE + format_group("M&amp;1"), payer=0)
    decline = add_groups(decline, ("R", RETURN_GROUP), ("M&amp;1", PAYMENT_GROUP))
    assert hubs[2].read_statuses(decline) == ["RJCT MS03"]
    payment.result()


def test_an_enquiry_matches_its_agents_its_amount_and_one_of_its_groups(hubs):
    position = settle_payment(hubs, 10, "T-10", has_uetr=False)
    name, statuses = format_ids(transaction="T-10"), {}
    enquiry = format_about(ENQUIRY, name)
    parties = [format_parties(0, 1).replace(own, UNKNOWN_BIC) for own in BICS[:2]]
    for case, message in {
        "payee": format_about(ENQUIRY, name, parties[1]),
        "payer": format_about(ENQUIRY, format_ids(position=position), parties[0]),
        "fraction": format_about(ENQUIRY, name, ORIGINAL_AMOUNT.replace(">5<", ">5.001<")),
        "currency": format_about(ENQUIRY, name, ORIGINAL_AMOUNT.replace("EUR", "USD")),
        "other groups": add_groups(enquiry, ("M2", ""), ("M3", "")),
        "own group": add_groups(enquiry, ("M2", ""), ("M&amp;1", "")),
    }.items():
        [statuses[case]] = hubs[0].read_statuses(message)
    assert statuses == {
        "payee": "PDNG NOOR",
        "payer": "PDNG NOOR",
        "fraction": "PDNG AM12",
        "currency": "PDNG AM03",
        "other groups": "PDNG NOOR",
        "own group": "ACSC",
    }


def test_a_malformed_copy_of_a_return_under_another_name_is_not_rejected(hubs):
    ids = format_ids(number=20, position=settle_payment(hubs, 20))
    assert hubs[1].read_statuses(format_returns(format_return(ids))) == ["ACSC"]
    for amount, expected in [("1", "ACSC"), ("2", "RJCT DT01")]:
        copy = format_returns(format_return(format_ids(number=20) + MALFORMED_DATE, amount))
        assert hubs[1].read_statuses(copy) == [expected]


@pytest.mark.parametrize(("number", "has_position"), [(21, True), (22, False)])
def test_a_malformed_return_is_no_copy_of_another_in_its_message(hubs, number, has_position):
    position, name = settle_payment(hubs, number), format_ids(number=number)
    other_name = format_ids(position=position) if has_position else name
    message = format_returns(format_return(other_name + MALFORMED_DATE), format_return(name))
    for _ in range(2):
        statuses = read_final_statuses(hubs[1], message)
        assert statuses == ["RJCT DT01" if has_position else "RJCT AM05", "ACSC"]


def test_an_enquiry_may_repeat_the_unknown_agent_of_a_rejected_payment(hubs):
    message = format_payment(23, "T-23", has_uetr=False).replace(BICS[1], UNKNOWN_BIC)
    assert hubs[0].read_statuses(message) == ["RJCT RC01"]
    parties = format_parties(0, 1).replace(BICS[1], UNKNOWN_BIC)
    enquiry = format_about(ENQUIRY, format_ids(transaction="T-23"), parties)
    assert hubs[0].read_statuses(enquiry) == ["RJCT RC01"]


def test_an_enquiry_about_a_return_may_repeat_a_removed_agent_of_its_credit(
    network, hubs, tmp_path
):
    change_directory(network, tmp_path / "add", "--set", f"{MOVED_BIC}=1-9")
    assert hubs[0].read_statuses(format_payment(24).replace(BICS[1], MOVED_BIC)) == ["ACSC"]
    message = format_returns(format_return(format_ids(number=24), return_id="R-24"))
    assert read_final_statuses(hubs[1], message) == ["ACSC"]
    change_directory(network, tmp_path / "remove", "--remove", MOVED_BIC)
    ids = format_group("NOTPROVIDED", elements=RETURN_GROUP) + format_ids(None, "R-24", 24)
    for bic, expected in [(MOVED_BIC, "ACSC"), (UNKNOWN_BIC, "PDNG NOOR")]:
        parties = format_parties(0, 1).replace(BICS[1], bic)
        assert hubs[1].read_statuses(format_about(ENQUIRY, ids, parties)) == [expected]


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="^B4901"))
def test_a_restricted_key_pays_another_spelling_of_another_accounts_id(network, hubs, tmp_path):
    key_path, admin_path = tmp_path / "desk.key", network.directory / "bank-0/admin.key"
    network.run_command("keygen", "--terminal", key_path)
    request = network.run_command("admin", "request-enrolment", "--bank", 0, key_path=key_path)
    options = [request["enrolment"], "--accounts", "0-1"]
    network.run_command("admin", "enrol", *options, key_path=admin_path)
    for name in ("reading.key", "tag.key"):
        shutil.copy(admin_path.with_name(name), tmp_path)
    settle_payment(hubs, 25, "INV25", has_uetr=False)
    path, map_path = tmp_path / "payment.xml", tmp_path / "map.csv"
    path.write_text(format_payment(26, "INV 25", has_uetr=False))
    map_path.write_text(f"identifier,account\n{BICS[0]},0-1\n")
    with contextlib.suppress(AssertionError):
        options = ["--file", path, "--account-map", map_path]
        network.run_command("transfer", *options, key_path=key_path)
    [(status, text)] = read_fields(f"{path}.pacs.002.xml", "TxInfAndSts", "TxSts", "AddtlInf")
    assert text != "content_not_comparable", "B4901: the key cannot read the other payment"
    assert status != "PDNG"


def test_an_answer_and_an_enquiry_may_repeat_an_agent_that_has_moved(
    network, hubs, executor, tmp_path
):
    change_directory(network, tmp_path / "add", "--set", f"{MOVED_BIC}=2-8")
    message = format_payment(30, payee=2).replace(BICS[2], MOVED_BIC)
    executor.submit(hubs[0].read_statuses, message)
    position = hubs[2].find_event("reservation", create_uetr(30)).get("position")
    change_directory(network, tmp_path / "move", "--set", f"{MOVED_BIC}=1-8")
    parties = format_parties(0, 2).replace(BICS[2], MOVED_BIC)
    answer = format_followup(ANSWER, 30, f"{ACCEPTANCE}<ClrSysRef>{position}</ClrSysRef>{parties}")
    assert hubs[0].read_statuses(answer) == ["PDNG NOOR"]
    assert hubs[2].read_statuses(format_followup(ANSWER, 30, ACCEPTANCE + parties)) == ["ACSC"]
    change_directory(network, tmp_path / "remove", "--remove", MOVED_BIC)
    assert hubs[0].read_statuses(format_followup(ENQUIRY, 30, parties)) == ["ACSC"]


@pytest.fixture(scope="module")
def copy_with_moved_agent(network, hubs, tmp_path_factory):
    """A malformed copy of a settled return, whose agent's new bank has used the same `TxId`."""
    directory = tmp_path_factory.mktemp("agents")
    bic, name = "NNNNESMMXXX", format_ids(transaction="T-40")
    change_directory(network, directory / "add", "--set", f"{bic}=0-9")
    position = settle_payment(hubs, 40, "T-40", has_uetr=False)
    settle_payment(hubs, 41, "T-40", has_uetr=False, payer=2)
    message, copy = (
        format_returns(format_return(ids)).replace(BICS[0], bic)
        for ids in (format_ids(transaction="T-40", position=position), name + MALFORMED_DATE)
    )
    assert read_final_statuses(hubs[1], message) == ["ACSC"]
    assert read_final_statuses(hubs[1], copy) == ["ACSC"]
    change_directory(network, directory / "move", "--set", f"{bic}=2-9")
    return copy


def test_a_malformed_copy_finds_its_return_after_a_move(hubs, copy_with_moved_agent):
    assert read_final_statuses(hubs[1], copy_with_moved_agent) == ["ACSC"]


def test_a_new_gateway_finds_the_return_of_a_malformed_copy(network, copy_with_moved_agent):
    with run_gateway(network, bank=1) as url:
        statuses = read_final_statuses(Hub(url), copy_with_moved_agent)
    assert statuses == ["ACSC"]


def test_a_payment_to_a_closed_bank_is_rejected_but_not_one_to_a_suspended_bank(
    network, hubs, tmp_path_factory
):
    """It closes a bank, so it is the last test."""
    settle_payment(hubs, 50)
    network.submit_proposal(tmp_path_factory.mktemp("suspend"), "suspend", "--bank", 2)
    network.submit_proposal(tmp_path_factory.mktemp("close"), "close-bank", "--bank", 1)
    assert hubs[0].read_statuses(format_payment(51, payee=2)) == ["PDNG AG01"]
    assert hubs[0].read_statuses(format_payment(50)) == ["ACSC"]
    for message in (format_payment(52), format_payment(52), format_followup(ENQUIRY, 52)):
        assert read_final_statuses(hubs[0], message) == ["RJCT RC01"]
