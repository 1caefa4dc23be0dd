"""A follow-up concerns only the payment that matches all its ids, and takes effect once."""

import concurrent.futures
import re
import time

import pytest
from hub import Hub, format_followup, read_final_statuses, run_gateway, run_hub_cluster
from iso_messages import (
    create_uetr,
    format_agent,
    format_message,
    format_pacs_008,
    read_fields,
)
from payment_lists import read_results

ENQUIRY, ANSWER = "pacs.028.001.03", "pacs.002.001.10"
RECALL, RECALL_ANSWER = "camt.056.001.08", "camt.029.001.09"
ACCEPTANCE = "<TxSts>ACCP</TxSts>"
INSTANT_LIFETIME_S = 5


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with run_hub_cluster(tmp_path_factory.mktemp("cluster"), INSTANT_LIFETIME_S) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def hubs(network):
    return [Hub(url) for url in network.gateway_urls]


@pytest.fixture
def executor():
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        yield pool


def format_ids(end_to_end=None, transaction=None, number=None, position=None):
    uetr = number and create_uetr(number)
    ids = {"EndToEndId": end_to_end, "TxId": transaction, "UETR": uetr, "ClrSysRef": position}
    return "".join(f"<Orgnl{name}>{text}</Orgnl{name}>" for name, text in ids.items() if text)


def format_date(text):
    return f"<OrgnlIntrBkSttlmDt>{text}</OrgnlIntrBkSttlmDt>"


def format_about(definition, ids, elements="", payer=None, number=0):
    message = format_followup(definition, number, elements, payer)
    return re.sub("<OrgnlUETR>.*</OrgnlUETR>", ids, message)


def format_return(ids, amount="1", return_id=None, payer=0, payee=1):
    own_id = f"<RtrId>{return_id}</RtrId>" if return_id else ""
    agents = format_agent("InstgAgt", payee) + format_agent("InstdAgt", payer)
    return f"""<TxInf>{own_id}{ids}<RtrdIntrBkSttlmAmt Ccy="EUR">{amount}</RtrdIntrBkSttlmAmt>
{agents}<RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf></TxInf>"""


def format_returns(*transactions):
    return format_message("pacs.004.001.09", "PmtRtr", transactions)


def format_payment(number, transaction_id=None, has_uetr=True, payer=0, payee=1):
    message = format_pacs_008((number, "5"))
    if transaction_id:
        message = message.replace("<UETR>", f"<TxId>{transaction_id}</TxId><UETR>")
    for name, old_bank, bank in (("DbtrAgt", 0, payer), ("CdtrAgt", 1, payee)):
        message = message.replace(format_agent(name, old_bank), format_agent(name, bank))
    return message if has_uetr else re.sub("<UETR>.*</UETR>", "", message)


def settle_payment(hubs, number, transaction_id=None, has_uetr=True, payer=0, payee=1):
    """Return the position, once both banks' searches find the payment."""
    message = format_payment(number, transaction_id, has_uetr, payer, payee)
    position = hubs[payer].post_message(message)[0].findtext("{*}ClrSysRef")
    ids = format_ids(number=number) if has_uetr else format_ids(transaction=transaction_id)
    for hub in (hubs[payer], hubs[payee]):
        assert read_final_statuses(hub, format_about(ENQUIRY, ids, payer=payer)) == ["ACSC"]
    return position


def list_events(hubs, bank, event_type, text, marker_number):
    """List the events that contain `text`, up to a new payment from bank 0 or 1."""
    hubs[int(bank == 0)].post_message(
        format_payment(marker_number, payer=int(bank == 0), payee=bank)
    )
    events = []
    for event in hubs[bank].stream_events():
        if event.get("reference") == create_uetr(marker_number):
            return events
        if event.get("type") == event_type and text in "".join(event.itertext()):
            events.append(event)


def test_every_follow_up_takes_a_position_beside_its_transaction_id(hubs):
    position = settle_payment(hubs, 10, "T-10", has_uetr=False)
    ids = format_ids("E10", "T-10", position=position)
    for bank, definition, expected in [
        (0, ENQUIRY, "ACSC"),
        (1, ENQUIRY, "ACSC"),
        (0, RECALL, "ACTC"),
        (1, RECALL_ANSWER, "ACTC"),
    ]:
        assert hubs[bank].read_statuses(format_about(definition, ids)) == [expected]
    assert hubs[2].read_statuses(format_about(ENQUIRY, ids)) == ["PDNG NOOR"]


def test_an_id_that_contradicts_the_original_stops_a_return(network, hubs, tmp_path):
    named, hidden = settle_payment(hubs, 20, "T-20", False), settle_payment(hubs, 21, "T-21")
    credit, path = network.read_credit("0-5"), tmp_path / "return.xml"
    contradictions = [
        format_ids(transaction="T-21", position=named),
        format_ids(transaction="T-20", position=hidden),
        format_ids("E21", "T-20", position=named),
        format_ids("E21", "T-20"),
    ]
    returns = [format_return(ids, return_id=f"R2{n}") for n, ids in enumerate(contradictions)]
    assert hubs[1].read_statuses(format_returns(*returns)) == ["RJCT NOOR"] * 3 + ["PDNG NOOR"]
    key_path = network.directory / "bank-1/terminal.key"
    for ids in contradictions:
        path.write_text(format_returns(format_return(ids, return_id="R29")))
        result = network.run_command("transfer", "--file", path, key_path=key_path, exit_code=1)
        assert "does not match" in result["error"]
    assert network.read_credit("0-5") == credit
    valid = format_return(format_ids("E21", "T-21", position=hidden), return_id="R28")
    assert hubs[1].read_statuses(format_returns(valid)) == ["ACSC"]
    assert hubs[0].find_event("return", "R28").get("content") == "message"


def test_a_search_by_a_transaction_id_denies_no_payment_with_a_uetr(hubs):
    settle_payment(hubs, 30, "T-30")
    ids = format_ids(transaction="T-30")
    for hub, message in [
        (hubs[0], format_about(ENQUIRY, ids)),
        (hubs[0], format_about(RECALL, ids)),
        (hubs[1], format_returns(format_return(ids, return_id="R30"))),
    ]:
        assert hub.read_statuses(message) == ["PDNG NARR"]


def test_an_enquiry_about_a_return_gets_no_other_payments_status(hubs):
    settle_payment(hubs, 40)
    settle_payment(hubs, 40, payer=1, payee=0)
    settle_payment(hubs, 41, "R41", has_uetr=False)
    excess = format_returns(format_return(format_ids(number=40), "9", "R40"))
    assert read_final_statuses(hubs[1], excess) == ["RJCT AM09"]
    enquiry = format_about(ENQUIRY, format_ids(transaction="R40", number=40))
    assert read_final_statuses(hubs[1], enquiry) == ["RJCT AM09"]
    group = "<OrgnlGrpInf><OrgnlMsgNmId>pacs.004.001.09</OrgnlMsgNmId></OrgnlGrpInf>"
    enquiry = format_about(ENQUIRY, group + format_ids(transaction="R41", number=40), payer=0)
    assert hubs[0].read_statuses(enquiry) == ["PDNG NOOR"]


def test_an_answer_gets_no_status_of_a_reference_in_another_case(network, hubs, executor):
    def reserve_funds(reference):
        options = ["--from", "0-5", "--to", "2-5", "--amount", 1, "--reference", reference]
        payment = executor.submit(network.run_command, "transfer", *options)
        return payment, hubs[2].find_event("reservation", f'reference="{reference}"')

    for reference, expected in [(create_uetr(50), "ACSC"), (create_uetr(50).upper(), "PDNG NARR")]:
        payment, event = reserve_funds(reference)
        by_name = format_about(ANSWER, f"<OrgnlUETR>{reference}</OrgnlUETR>", ACCEPTANCE, 0)
        position = f"<ClrSysRef>{event.get('position')}</ClrSysRef>"
        statuses = hubs[2].read_statuses(by_name)
        statuses += hubs[2].read_statuses(format_about(ANSWER, "", ACCEPTANCE + position))
        assert statuses == [expected, "ACSC"]
        payment.result()


def test_the_status_of_the_group_answers_a_transaction_without_its_own(hubs, executor):
    statuses = executor.submit(hubs[0].read_statuses, format_payment(70, payee=2))
    hubs[2].find_event("reservation", create_uetr(70))
    reason = "<StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>"
    group = f"<OrgnlGrpInfAndSts><GrpSts>RJCT</GrpSts>{reason}</OrgnlGrpInfAndSts>"
    answer = format_followup(ANSWER, 70, payer=0).replace("</GrpHdr>", "</GrpHdr>" + group)
    assert hubs[2].read_statuses(answer) + statuses.result() == ["RJCT AC04"] * 2


def test_a_return_follows_a_reservation_to_its_settlement(network, hubs, executor, tmp_path):
    statuses = executor.submit(hubs[0].read_statuses, format_payment(80, payee=2))
    ids = format_ids(position=hubs[2].find_event("reservation", create_uetr(80)).get("position"))
    first, second = (
        format_returns(format_return(ids, "1", own, payee=2)) for own in ("R80", "R81")
    )
    assert hubs[2].read_statuses(first) == ["PDNG NARR"]
    hubs[2].post_message(format_followup(ANSWER, 80, ACCEPTANCE, 0))
    assert statuses.result() == ["ACSC"]
    assert read_final_statuses(hubs[2], first) == ["ACSC"]
    assert hubs[0].find_event("return", "R80").get("content") == "message"
    (path := tmp_path / "return.xml").write_text(second)
    network.run_command(
        "transfer", "--file", path, key_path=network.directory / "bank-2/terminal.key"
    )


def test_a_return_without_an_id_settles_once_however_it_names_its_credit(
    network, hubs, executor, tmp_path
):
    position, credit = settle_payment(hubs, 90, "T-90"), network.read_credit("0-5")
    spellings = [
        format_ids(number=90),
        format_ids(number=90, position=position),
        format_ids(position=position),
        format_ids(transaction="T-90", position=position),
    ]
    messages = [format_returns(format_return(ids)) for ids in spellings]
    for statuses in executor.map(read_final_statuses, [hubs[1]] * 4, messages):
        assert statuses == ["ACSC"]
    key_path, path = network.directory / "bank-1/terminal.key", tmp_path / "return.xml"
    for message in messages:
        path.write_text(message)
        plan = network.run_command("transfer", "--file", path, "--dry-run", key_path=key_path)
        assert plan["pay"]["count"] == 0
        network.run_command("transfer", "--file", path, key_path=key_path)
    for ids in spellings:
        assert hubs[1].read_statuses(format_returns(format_return(ids, "2"))) == ["RJCT AM05"]
    assert network.read_credit("0-5") == credit + 100
    assert hubs[0].find_event("return", f'original="{position}"').get("content") == "message"


def test_a_return_that_an_earlier_release_paid_under_its_placeholder_stops(network, hubs):
    position, credit = settle_payment(hubs, 100), network.read_credit("0-5")
    options = ["--original", position, "--reason", "AC04", "--amount", 100]
    key_path = network.directory / "bank-1/terminal.key"
    network.run_command("return", *options, "--reference", "NOTPROVIDED", key_path=key_path)
    # No query shows that every replica has the record.
    time.sleep(5)
    for amount, expected in [("1", "PDNG NARR"), ("2", "ACSC")]:
        message = format_returns(
            format_return(format_ids(position=position), amount, "NOTPROVIDED")
        )
        assert hubs[1].read_statuses(message) == [expected]
    assert network.read_credit("0-5") == credit + 300


def test_each_confirmed_return_of_a_message_has_its_own_movement(network, hubs):
    positions = [settle_payment(hubs, number) for number in (110, 111)]
    credit = network.read_credit("0-5")
    equal = format_returns(*[format_return(format_ids(number=110))] * 2)
    spellings = [format_ids(number=111), format_ids(position=positions[1])]
    for _ in range(2):
        assert read_final_statuses(hubs[1], equal) == ["ACSC", "RJCT AM05"]
        statuses = hubs[1].read_statuses(format_returns(*map(format_return, spellings)))
        assert statuses.count("ACSC") == 1
    assert network.read_credit("0-5") == credit + 200


@pytest.mark.parametrize("is_file", [False, True])
def test_returns_to_two_banks_do_not_collide(network, hubs, tmp_path, is_file):
    name, path = f"1001-{is_file}", tmp_path / "returns.xml"
    for payer in (0, 2):
        settle_payment(hubs, 120, name, has_uetr=False, payer=payer)
    credit = network.read_credit("1-5")
    returns = [format_return(format_ids(transaction=name), payer=payer) for payer in (0, 2)]
    for transactions in (returns, returns[::-1], returns[:1], returns[1:]):
        path.write_text(format_returns(*transactions))
        if is_file:
            key_path = network.directory / "bank-1/terminal.key"
            network.run_command("transfer", "--file", path, key_path=key_path)
            for row in read_results(path):
                receipt = network.create_client(1).look_up_reference(row["wulan_reference"])
                assert tuple(receipt.position) == (int(row["height"]), int(row["index"]))
            statuses = [
                own for (own,) in read_fields(f"{path}.pacs.002.xml", "TxInfAndSts", "TxSts")
            ]
        else:
            statuses = read_final_statuses(hubs[1], path.read_text())
        assert statuses == ["ACSC"] * len(transactions)
    assert network.read_credit("1-5") == credit - 200
    for bank in (0, 2):
        assert hubs[bank].find_event("return", name).get("content") == "message"


def test_a_recall_is_delivered_once_however_it_names_its_original(hubs):
    position = settle_payment(hubs, 130)
    for ids in [format_ids(number=130), format_ids(number=130, position=position)] * 2:
        assert read_final_statuses(hubs[0], format_about(RECALL, ids, number=130)) == ["ACTC"]
    changed = format_followup(RECALL, 130, "<CxlRsnInf><Rsn><Cd>FRAD</Cd></Rsn></CxlRsnInf>")
    assert hubs[0].read_statuses(changed) == ["PDNG AM05"]
    assert len(list_events(hubs, 1, "recall", create_uetr(130), 131)) == 1


def test_answers_to_the_recalls_of_two_banks_do_not_collide(hubs):
    for payer in (0, 2):
        settle_payment(hubs, 140, "1002", has_uetr=False, payer=payer)
    for payer in (0, 2, 0, 2):
        answer = format_about(RECALL_ANSWER, format_ids(transaction="1002"), payer=payer)
        assert read_final_statuses(hubs[1], answer) == ["ACTC"]
        assert hubs[payer].find_event("recall-answer", "1002").get("from") == "1-5"


def test_a_recall_in_another_banks_name_is_not_delivered(hubs):
    settle_payment(hubs, 150)
    assert hubs[0].read_statuses(format_followup(RECALL, 150, payer=2)) == ["PDNG AG01"]
    assert list_events(hubs, 1, "recall", create_uetr(150), 151) == []


def test_a_delivered_recall_stays_delivered_under_a_new_tag_key(network, hubs):
    settle_payment(hubs, 160, payer=2)
    assert read_final_statuses(hubs[2], format_followup(RECALL, 160)) == ["ACTC"]
    network.run_command("keygen", "--tag-key", network.directory / "bank-2/tag.key")
    network.run_command("admin", "publish-keys", key_path=network.directory / "bank-2/admin.key")
    with run_gateway(network, bank=2) as url:
        assert read_final_statuses(Hub(url), format_followup(RECALL, 160)) == ["ACTC"]


def test_the_repeat_of_two_equal_returns_may_name_a_credit_by_its_position(hubs):
    positions = [settle_payment(hubs, number) for number in (1532, 1533)]
    returns = [format_return(format_ids(position=position)) for position in positions]
    first = format_returns(format_return(format_ids(number=1532)), returns[1])
    assert read_final_statuses(hubs[1], first) == ["ACSC"] * 2
    assert hubs[1].read_statuses(format_returns(*returns)) == ["ACSC"] * 2


def test_two_equal_returns_of_one_credit_share_no_movement(network, hubs):
    settle_payment(hubs, 2708)
    credit = network.read_credit("0-5")
    returns = [format_return(format_ids(transaction=own, number=2708)) for own in "AB"]
    for _ in range(2):
        assert hubs[1].read_statuses(format_returns(*returns)).count("ACSC") == 1
    assert network.read_credit("0-5") == credit + 100


def test_a_return_obeys_the_original_group_of_its_message_and_a_malformed_date(
    network, hubs, tmp_path
):
    settle_payment(hubs, 2700, "T-2700", has_uetr=False)
    ids, path = format_ids(transaction="T-2700"), tmp_path / "return.xml"
    valid = format_returns(format_return(ids, return_id="R2700"))

    def add_group(message_id):
        group = f"<OrgnlGrpInf><OrgnlMsgId>{message_id}</OrgnlMsgId></OrgnlGrpInf>"
        return valid.replace("</GrpHdr>", "</GrpHdr>" + group)

    key_path = network.directory / "bank-1/terminal.key"
    for message in (add_group("M2"), valid.replace(ids, ids + format_date("2020-01-01T00:00:00"))):
        assert hubs[1].read_statuses(message) == ["PDNG NOOR"]
        path.write_text(message)
        network.run_command("transfer", "--file", path, key_path=key_path, exit_code=1)
    assert hubs[1].read_statuses(add_group("M&amp;1")) == ["ACSC"]
    # Release 0.5.0 may have settled it with that group.
    network.read_credit("1-5")
    path.write_text(add_group("M2"))
    result = network.run_command("transfer", "--file", path, key_path=key_path)
    assert result["rows"]["settled_earlier"] == 1


def test_an_answer_that_names_another_payee_accepts_nothing(hubs, executor):
    payment = executor.submit(hubs[0].read_statuses, format_payment(2707, payee=2))
    hubs[2].find_event("reservation", create_uetr(2707))
    answer = format_followup(ANSWER, 2707, ACCEPTANCE, payer=0)
    for payee, expected in ((1, "PDNG NOOR"), (2, "ACSC")):
        agent = format_agent("CdtrAgt", payee) + "</OrgnlTxRef>"
        assert hubs[2].read_statuses(answer.replace("</OrgnlTxRef>", agent)) == [expected]
    payment.result()
