"""The final status of a return, a recall or an enquiry has evidence in the ledger."""

import concurrent.futures
import re
import time

import pytest
from hub import Hub, format_followup, read_final_statuses, run_gateway, run_hub_cluster
from iso_messages import BICS, CREATION_TIME, create_uetr, format_agent
from test_originals import (
    ACCEPTANCE,
    ANSWER,
    ENQUIRY,
    RECALL,
    RECALL_ANSWER,
    format_about,
    format_date,
    format_ids,
    format_payment,
    format_return,
    format_returns,
    list_events,
    settle_payment,
)

# No query shows that a gateway has the current directory.
DIRECTORY_DELAY_S = 7


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with run_hub_cluster(tmp_path_factory.mktemp("cluster"), 60) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def hubs(network):
    return [Hub(url) for url in network.gateway_urls]


def change_directory(network, directory, *options):
    directory.mkdir()
    network.submit_proposal(directory, "agents", *options)
    time.sleep(DIRECTORY_DELAY_S)


def test_a_return_without_an_id_gets_no_rejection_that_the_directory_can_change(
    network, hubs, tmp_path
):
    for payer in (0, 2):
        settle_payment(hubs, 10, "T-10", has_uetr=False, payer=payer)
    returns = [format_return(format_ids(transaction="T-10"), payer=payer) for payer in (0, 2)]
    message = format_returns(*returns).replace(BICS[2], "EEEEESMMXXX")
    assert read_final_statuses(hubs[1], message) == ["ACSC", "PDNG RC01"]
    change_directory(network, tmp_path / "add", "--set", "EEEEESMMXXX=2-8")
    assert read_final_statuses(hubs[1], message) == ["ACSC", "ACSC"]


def test_a_return_that_settled_under_another_name_is_not_rejected(network, hubs, tmp_path):
    change_directory(network, tmp_path / "add", "--set", "FFFFESMMXXX=0-8")
    position = settle_payment(hubs, 20)
    other_position = settle_payment(hubs, 21)
    transactions = [
        [format_ids(number=20)] * 2,
        [format_ids(number=20, position=position)],
        [format_ids(position=other_position)],
        [format_ids(number=21)],
    ]
    messages = [
        format_returns(*map(format_return, own)).replace(BICS[0], "FFFFESMMXXX")
        for own in transactions
    ]
    expected = [["ACSC", "RJCT AM05"], ["ACSC"], ["ACSC"], ["ACSC"]]
    assert [read_final_statuses(hubs[1], own) for own in messages] == expected
    # Each transaction with an unknown agent takes 5 s.
    executor = concurrent.futures.ThreadPoolExecutor()
    change_directory(network, tmp_path / "remove", "--remove", "FFFFESMMXXX")
    assert [*executor.map(hubs[1].read_statuses, messages)] == expected
    change_directory(network, tmp_path / "move", "--set", "FFFFESMMXXX=3-8")
    unsent = messages[1].replace("M&amp;1", "M2")
    assert [*executor.map(hubs[1].read_statuses, [*messages, unsent])] == [*expected, ["PDNG NOOR"]]
    executor.shutdown()


def test_the_second_part_of_a_return_is_rejected_only_after_the_first_has_settled(hubs):
    parts = [format_return(format_ids(number=30), amount, payee=2) for amount in "12"]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        payment = executor.submit(hubs[0].read_statuses, format_payment(30, payee=2))
        hubs[2].find_event("reservation", create_uetr(30))
        statuses = hubs[2].read_statuses(format_returns(*parts))
        hubs[2].post_message(format_followup(ANSWER, 30, ACCEPTANCE, 0))
        assert payment.result() == ["ACSC"]
    assert [status.split()[0] for status in statuses] == ["PDNG", "PDNG"]
    assert read_final_statuses(hubs[2], format_returns(parts[1])) == ["ACSC"]
    assert read_final_statuses(hubs[2], format_returns(*parts)) == ["RJCT AM05", "ACSC"]


def format_parties(payer, payee):
    agents = format_agent("DbtrAgt", payer) + format_agent("CdtrAgt", payee)
    return f"<OrgnlTxRef>{agents}</OrgnlTxRef>"


def test_a_recall_answer_without_its_original_is_confirmed_only_if_it_is_delivered(hubs):
    for number in range(40, 45):
        ids = format_ids(transaction=f"T-{number}")
        transactions = "".join(
            f"<TxInfAndSts>{ids}{format_parties(payer, 1)}</TxInfAndSts>" for payer in (0, 2)
        )
        message = re.sub(
            "<TxInfAndSts>.*</TxInfAndSts>", transactions, format_followup(RECALL_ANSWER, number)
        )
        statuses = hubs[1].read_statuses(message)
        assert sorted(statuses) == ["ACTC", "PDNG AM05"]
        assert hubs[1].read_statuses(message) == statuses
        hubs[2 * statuses.index("ACTC")].find_event("recall-answer", f"T-{number}")


def test_a_recall_without_a_claim_is_not_delivered_again_with_its_position(network, hubs):
    position = settle_payment(hubs, 50)
    # A return with the recall's message id derives the same reference, and its event shows that.
    returns = format_returns(format_return(format_ids(number=50))).replace("M&amp;1", "F50")
    assert read_final_statuses(hubs[1], returns) == ["ACSC"]
    reference = hubs[0].find_event("return", create_uetr(50)).get("reference")
    # Like a gateway of release 0.5.0, the command makes no claim.
    options = ["--from", "0-5", "--to", "1-5", "--amount", 500, "--remittance", "duplicate"]
    network.run_command("recall", *options, "--reference", reference)
    message = format_about(RECALL, format_ids(number=50, position=position), number=50)
    assert hubs[0].read_statuses(message) == ["PDNG AM05"]
    assert len(list_events(hubs, 1, "recall", "", 51)) == 1


def test_a_changed_answer_without_a_claim_does_not_pass_for_the_delivered_one(hubs):
    settle_payment(hubs, 55)
    delivered = format_followup(RECALL_ANSWER, 55, payer=0)
    assert hubs[1].read_statuses(delivered) == ["ACTC"]
    # An answer with a part that no transaction carries makes no claim, like one of release 0.5.0.
    copy = delivered.replace("</CxlDtls>", "</CxlDtls><RsltnRltdInf><A>1</A></RsltnRltdInf>")
    assert hubs[1].read_statuses(copy) == ["ACTC"]
    assert hubs[1].read_statuses(copy.replace("<Conf>RJCR<", "<Conf>PDCR<")) == ["PDNG AM05"]


def test_a_payment_is_found_after_its_payees_agent_has_moved(network, hubs, tmp_path):
    change_directory(network, tmp_path / "add", "--set", "GGGGESMMXXX=1-8")
    status = hubs[0].post_message(format_payment(60).replace(BICS[1], "GGGGESMMXXX"))[0]
    position = status.findtext("{*}ClrSysRef")
    change_directory(network, tmp_path / "move", "--set", "GGGGESMMXXX=2-9")
    parties = format_parties(0, 1).replace(BICS[1], "GGGGESMMXXX")
    for ids in (format_ids(number=60, position=position), format_ids(number=60)):
        for definition, expected in [(ENQUIRY, "ACSC"), (RECALL, "ACTC")]:
            message = format_about(definition, ids, parties, number=60)
            assert hubs[0].read_statuses(message) == [expected]
    other_payee = format_about(ENQUIRY, format_ids(number=60), format_parties(0, 2))
    assert hubs[0].read_statuses(other_payee) == ["PDNG NOOR"]


def test_a_return_may_state_its_own_transaction_id_for_a_credit_without_one(network, hubs):
    position = settle_payment(hubs, 70)
    originals = [
        format_ids(transaction="OWN", number=70, position=position),
        format_ids(transaction="OWN", number=70),
    ]
    returns = [format_return(ids, return_id=f"R7{index}") for index, ids in enumerate(originals)]
    assert read_final_statuses(hubs[1], format_returns(*returns)) == ["ACSC"] * 2
    # The id of a return that is not paid yet must not get the status of its credit.
    enquiry = format_about(ENQUIRY, format_ids(transaction="R79", number=70))
    assert hubs[0].read_statuses(enquiry) == ["PDNG NOOR"]


def pay_without_reference(network, hubs, account):
    """Return the position."""
    network.run_command("transfer", "--from", "0-5", "--to", account, "--amount", 500)
    return hubs[1].find_event("payment", f'to="{account}"').get("position")


def test_an_enquiry_gets_no_status_of_the_credit_whose_position_it_repeats(network, hubs):
    position = settle_payment(hubs, 90)
    unnamed = pay_without_reference(network, hubs, "1-7")
    options = ["--from", "0-5", "--to", "1-8", "--amount", 500, "--reference", create_uetr(91)]
    network.run_command("transfer", *options)
    without_message = hubs[1].find_event("payment", create_uetr(91)).get("position")
    enquiries = [
        (1, format_ids(transaction="R90", number=90, position=position), ""),
        (1, format_ids(transaction="R91", number=91, position=without_message), ""),
        (1, format_ids(number=90, position=position), format_parties(1, 2)),
        (0, format_ids(transaction="UNSENT", position=unnamed), format_parties(0, 2)),
        (0, format_ids(transaction="UNSENT", position=unnamed), ""),
    ]
    statuses = [hubs[bank].read_statuses(format_about(ENQUIRY, *own)) for bank, *own in enquiries]
    assert statuses == [["PDNG NOOR"]] * len(enquiries)


ORIGINAL_AMOUNT = '<OrgnlIntrBkSttlmAmt Ccy="EUR">5</OrgnlIntrBkSttlmAmt>'


def run_return_file(network, path, ids, return_id, exit_code=0):
    path.write_text(format_returns(format_return(ids, return_id=return_id)))
    key_path = network.directory / "bank-1/terminal.key"
    return network.run_command("transfer", "--file", path, key_path=key_path, exit_code=exit_code)


def test_a_return_debits_no_transfer_without_a_reference_for_another_credit(
    network, hubs, tmp_path
):
    position = pay_without_reference(network, hubs, "1-9")
    settle_payment(hubs, 100, "T-100", has_uetr=False)
    settle_payment(hubs, 101, "T-101")
    credit = network.read_credit("0-5")
    originals = [
        format_ids(transaction=name, position=position) + amount
        for name, amount in [("T-100", ""), ("T-100", ORIGINAL_AMOUNT), ("T-101", "")]
    ]
    returns = [format_return(ids, return_id=f"R10{index}") for index, ids in enumerate(originals)]
    assert hubs[1].read_statuses(format_returns(*returns)) == ["RJCT NOOR"] * 3
    for ids in originals:
        result = run_return_file(network, tmp_path / "return.xml", ids, "R108", exit_code=1)
        assert "does not match" in result["error"]
    corrected = format_return(format_ids(position=position), return_id="R100")
    assert hubs[1].read_statuses(format_returns(corrected))[0].startswith("RJCT")
    assert network.read_credit("0-5") == credit
    valid = format_return(format_ids(position=position), return_id="R109")
    assert read_final_statuses(hubs[1], format_returns(valid)) == ["ACSC"]


def test_an_enquiry_about_an_unsent_return_gets_no_rejection_of_a_forwarded_payment(hubs):
    position = settle_payment(hubs, 110)
    for number in (110, 111):
        payment = format_payment(number, f"T-{number}", payer=1, payee=0)
        payment = payment.replace(">5<", ">9000000<")
        assert hubs[1].read_statuses(payment) == ["RJCT AM04"]
    enquiry = format_about(ENQUIRY, format_ids(transaction="R110", number=110))
    assert hubs[1].read_statuses(enquiry)[0].split()[0] == "PDNG"
    # An enquiry keeps its rejection if no credit has the UETR, or if it states the payer.
    for number, parties in [(111, ""), (110, format_parties(1, 0))]:
        ids = format_ids(transaction=f"T-{number}", number=number)
        assert read_final_statuses(hubs[1], format_about(ENQUIRY, ids, parties)) == ["RJCT AM04"]
    ids = format_ids(number=110, position=position)
    for message in (format_returns(format_return(ids, return_id="R110")), enquiry):
        assert read_final_statuses(hubs[1], message) == ["ACSC"]


def test_a_return_whose_reference_another_credits_return_has_reports_no_timeout(network, hubs):
    ids = format_ids(transaction="T-140")
    # The return of another bank derives the same reference, and its event shows that.
    settle_payment(hubs, 140, "T-140", has_uetr=False, payer=1, payee=0)
    returns = format_returns(format_return(ids, payer=1, payee=0))
    assert read_final_statuses(hubs[0], returns) == ["ACSC"]
    reference = hubs[1].find_event("return", "T-140").get("reference")
    # Like a gateway of release 0.5.0, the command makes no claim.
    options = ["--original", settle_payment(hubs, 141), "--reason", "AC04", "--amount", 100]
    key_path = network.directory / "bank-1/terminal.key"
    network.run_command("return", *options, "--reference", reference, key_path=key_path)
    position = settle_payment(hubs, 142, "T-140", has_uetr=False)
    # No query shows that every replica has the record.
    time.sleep(5)
    status = hubs[1].post_message(format_returns(format_return(ids)))[0]
    assert status.findtext("{*}TxSts") == "PDNG"
    assert "content_not_comparable" in status.findtext(".//{*}AddtlInf")
    with_position = format_return(format_ids(transaction="T-140", position=position))
    assert read_final_statuses(hubs[1], format_returns(with_position)) == ["ACSC"]


def test_a_return_may_state_its_own_id_for_a_transfer_without_a_reference(network, hubs, tmp_path):
    position = pay_without_reference(network, hubs, "1-6")
    ids = format_ids(transaction="OWN", position=position) + ORIGINAL_AMOUNT
    assert hubs[1].read_statuses(format_returns(format_return(ids, return_id="R120"))) == ["ACSC"]
    for return_id in ("R120", "R121"):
        run_return_file(network, tmp_path / f"{return_id}.xml", ids, return_id)
    assert network.read_credit("1-6") == 300


def test_a_credit_is_found_after_its_payers_agent_has_moved(network, hubs, tmp_path):
    change_directory(network, tmp_path / "add", "--set", "HHHHESMMXXX=0-8")
    status = hubs[0].post_message(format_payment(130).replace(BICS[0], "HHHHESMMXXX"))[0]
    ids = format_ids(number=130, position=status.findtext("{*}ClrSysRef"))
    returns = format_returns(format_return(ids, return_id="R130")).replace(BICS[0], "HHHHESMMXXX")
    assert read_final_statuses(hubs[1], returns) == ["ACSC"]
    change_directory(network, tmp_path / "move", "--set", "HHHHESMMXXX=2-7")
    parties = format_parties(0, 1).replace(BICS[0], "HHHHESMMXXX")
    for bank, definition, own_ids, expected in [
        (0, ENQUIRY, ids, "ACSC"),
        (0, ENQUIRY, format_ids(number=130), "ACSC"),
        (1, ENQUIRY, ids, "ACSC"),
        (1, ENQUIRY, format_ids(transaction="R130", number=130), "ACSC"),
        (1, RECALL_ANSWER, ids, "ACTC"),
    ]:
        assert hubs[bank].read_statuses(format_about(definition, own_ids, parties)) == [expected]
    assert hubs[1].read_statuses(format_about(ENQUIRY, ids, format_parties(2, 1))) == ["PDNG NOOR"]


@pytest.fixture(scope="module")
def moved_agent_enquiry(network, hubs, tmp_path_factory):
    """An enquiry by UETR about a credit to bank 1, whose payer's BIC has moved from bank 0 to 2."""
    directory = tmp_path_factory.mktemp("directory")
    change_directory(network, directory / "add", "--set", "JJJJESMMXXX=0-8")
    hubs[0].post_message(format_payment(132).replace(BICS[0], "JJJJESMMXXX"))
    change_directory(network, directory / "move", "--set", "JJJJESMMXXX=2-7")
    return format_followup(ENQUIRY, 132, payer=0).replace(BICS[0], "JJJJESMMXXX")


def test_a_credit_is_found_by_name_after_its_payers_agent_has_moved(hubs, moved_agent_enquiry):
    assert hubs[1].read_statuses(moved_agent_enquiry) == ["ACSC"]
    # Bank 0 no longer had the BIC at the time of this credit.
    settle_payment(hubs, 133)
    later = moved_agent_enquiry.replace(create_uetr(132), create_uetr(133))
    assert hubs[1].read_statuses(later) == ["PDNG NOOR"]


def test_a_new_gateway_finds_a_credit_whose_payers_agent_has_moved(network, moved_agent_enquiry):
    with run_gateway(network, bank=1) as url:
        statuses = Hub(url).read_statuses(moved_agent_enquiry)
    assert statuses == ["ACSC"]


def test_a_payer_cannot_make_its_credit_pass_for_a_payment_of_the_payee(network, hubs):
    document = format_payment(131, payer=1, payee=2).split("\n", 1)[1]
    client = network.create_client()
    request = client.sign_transfer("0-5", "1-5", 500, document, reference=create_uetr(131))
    position = "{}:{}".format(*client.submit_request(request).receipt.position)
    enquiry = format_about(ENQUIRY, format_ids(number=131, position=position), format_parties(1, 2))
    assert hubs[1].read_statuses(enquiry) == ["PDNG NOOR"]


def test_a_recall_that_names_another_payee_goes_to_the_bank_that_was_paid(hubs):
    settle_payment(hubs, 191)
    position = settle_payment(hubs, 192, "T-192", has_uetr=False)
    name = format_ids(transaction="T-192")
    originals = [
        (format_ids(number=191), "ACTC"),
        (format_ids(transaction="T-192", position=position), "ACTC"),
        (name + format_date(CREATION_TIME[:10]), "ACTC"),
        # These may concern an earlier payment with that `TxId`, to the bank that they name.
        (name + format_date("2020-01-01"), "ACTC"),
        (name, "PDNG NOOR"),
    ]
    for number, (ids, expected) in enumerate(originals * 2):
        message = format_about(RECALL, ids, format_parties(0, 2), number=1910 + number % 5)
        assert hubs[0].read_statuses(message) == [expected]
    events = list_events(hubs, 1, "recall", "F191", 193)
    assert [own.findtext(".//{*}Id") for own in events] == ["F1910", "F1911", "F1912"]
    assert hubs[2].find_event("recall", "F191").findtext(".//{*}Id") == "F1913"


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="^B1091"))
def test_a_recall_with_only_a_transaction_id_and_another_payee_gets_a_final_status(hubs):
    settle_payment(hubs, 1091, "T-1091", has_uetr=False)
    ids = format_ids(transaction="T-1091")
    statuses = hubs[0].read_statuses(format_about(RECALL, ids, format_parties(0, 2), number=1091))
    assert statuses != ["PDNG NOOR"], "B1091: it stays pending"
