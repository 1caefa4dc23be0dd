"""Every value that a transaction states of its original agrees with the payment that it gets."""

import concurrent.futures
import datetime
import shutil

import pytest
from hub import Hub, format_followup, prune_history, read_final_statuses, run_hub_cluster
from iso_messages import BICS, CREATION_TIME, create_uetr, format_agent, read_fields
from local_cluster import wait_until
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
from test_return_and_recall_statuses import ORIGINAL_AMOUNT, format_parties, run_return_file

TODAY, OTHER_DATE = CREATION_TIME[:10], "2020-01-01"
# A replica keeps as many blocks in memory, pruned or not.
RECENT_BLOCK_COUNT = 1_024


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    with run_hub_cluster(directory, 60, snapshot_interval_us=10**6) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def hubs(network):
    return [Hub(url) for url in network.gateway_urls]


def format_group(message_id, name="OrgnlGrpInf", elements=""):
    return f"<{name}><OrgnlMsgId>{message_id}</OrgnlMsgId>{elements}</{name}>"


def add_receiver(message, bic):
    agent = format_agent("Agt", 0).replace(BICS[0], bic)
    return message.replace("</Assgnmt>", f"<Assgne>{agent}</Assgne></Assgnmt>")


def reject_payment(hub, number, name):
    """Record the rejection of a transaction with only a `TxId`, whose accounts are equal."""
    assert hub.read_statuses(format_payment(number, name, False, payee=0)) == ["RJCT AG01"]


def test_an_enquiry_by_a_transaction_id_matches_the_date_and_the_message(hubs):
    settle_payment(hubs, 10, "T-10", has_uetr=False)
    reject_payment(hubs[0], 11, "T-11")
    tomorrow = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=1)
    for elements, expected in [
        (format_date(TODAY) + format_group("M2"), ["ACSC", "RJCT"]),
        ("", ["ACSC", "RJCT"]),
        # The ledger has no message of a rejected payment.
        (format_group("M&amp;1"), ["ACSC", "PDNG"]),
        ("<OrgnlEndToEndId>E10</OrgnlEndToEndId>", ["ACSC", "PDNG"]),
        (format_group("M2"), ["PDNG", "PDNG"]),
        (format_date(OTHER_DATE), ["PDNG", "PDNG"]),
        (f"<AccptncDtTm>{tomorrow.isoformat()}</AccptncDtTm>", ["PDNG", "PDNG"]),
    ]:
        enquiries = [
            format_about(ENQUIRY, format_ids(transaction=name), elements)
            for name in ("T-10", "T-11")
        ]
        assert [hubs[0].read_statuses(own)[0].split()[0] for own in enquiries] == expected, elements


def test_the_acceptance_time_of_an_enquiry_prevails_over_its_date(hubs):
    now = datetime.datetime.now(datetime.UTC)
    times = [
        f"<AccptncDtTm>{own.isoformat()}</AccptncDtTm>"
        for own in (now, now - datetime.timedelta(days=2))
    ]
    instrument = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>"
    for name, amount, expected in [("T-15", "5", "ACSC"), ("T-16", "9000000", "RJCT AM04")]:
        message = format_payment(15, name, has_uetr=False).replace(">5<", f">{amount}<")
        message = message.replace(f">{TODAY}<", f">{OTHER_DATE}<")
        assert hubs[0].read_statuses(
            message.replace("<ChrgBr>", f"{instrument}{times[0]}<ChrgBr>")
        ) == [expected]
        ids = format_ids(transaction=name) + format_date(OTHER_DATE)
        wait_until(
            lambda ids=ids, expected=expected: (
                hubs[0].read_statuses(format_about(ENQUIRY, ids, times[0])) == [expected]
            )
        )
        assert hubs[0].read_statuses(format_about(ENQUIRY, ids, times[1]))[0].split()[0] == "PDNG"


def test_an_answer_by_a_transaction_id_matches_the_date_and_the_message(hubs):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        payment = executor.submit(hubs[0].read_statuses, format_payment(20, "T-20", False, payee=2))
        hubs[2].find_event("reservation", "T-20")
        name = format_ids(transaction="T-20")
        for elements in (format_date(OTHER_DATE), format_group("M2")):
            answer = format_about(ANSWER, name, ACCEPTANCE + elements, payer=0)
            assert hubs[2].read_statuses(answer)[0].split()[0] == "PDNG"
        decline = format_about(ANSWER, name, "<TxSts>RJCT</TxSts>" + format_group("M&amp;1"), 0)
        assert hubs[2].read_statuses(decline) + payment.result() == ["RJCT MS03"] * 2


def test_an_answer_takes_the_status_of_its_own_group(hubs):
    times = [f"<OrgnlCreDtTm>{TODAY}T0{hour}:00:00Z</OrgnlCreDtTm>" for hour in (1, 2)]
    groups = "".join(
        format_group("M", "OrgnlGrpInfAndSts", f"{time}<GrpSts>{status}</GrpSts>")
        for time, status in zip(times, ["RJCT", "ACCP"], strict=True)
    )
    with concurrent.futures.ThreadPoolExecutor() as executor:
        payment = executor.submit(hubs[0].read_statuses, format_payment(30, payee=2))
        hubs[2].find_event("reservation", create_uetr(30))
        for time, expected in [("", "PDNG FF01"), (times[0], "RJCT MS03")]:
            answer = format_followup(ANSWER, 30, format_group("M", elements=time), payer=0)
            assert hubs[2].read_statuses(answer.replace("</GrpHdr>", "</GrpHdr>" + groups)) == [
                expected
            ]
        assert payment.result() == ["RJCT MS03"]


def test_an_enquiry_gets_no_rejection_of_a_transaction_without_its_uetr(hubs):
    reject_payment(hubs[0], 40, "T-40")
    enquiry = format_about(ENQUIRY, format_ids(transaction="T-40", number=40))
    assert hubs[0].read_statuses(enquiry) == ["PDNG NOOR"]
    settle_payment(hubs, 40, "T-40")
    assert hubs[0].read_statuses(enquiry) == ["ACSC"]


def test_an_enquiry_about_a_return_gets_no_credit_with_the_id_of_that_return(hubs):
    settle_payment(hubs, 50, "1001", has_uetr=False)
    ids = format_ids(position=settle_payment(hubs, 51, "1007", has_uetr=False))
    assert hubs[1].read_statuses(format_returns(format_return(ids, "99", "1001"))) == ["RJCT AM09"]
    enquiry = format_about(ENQUIRY, format_ids(transaction="1001"), format_parties(0, 1))
    wait_until(lambda: hubs[1].read_statuses(enquiry) == ["PDNG NARR"])
    for definition, expected in [("pacs.004.001.09", "RJCT AM09"), ("pacs.008.001.08", "ACSC")]:
        group = format_group("NOTPROVIDED", elements=f"<OrgnlMsgNmId>{definition}</OrgnlMsgNmId>")
        message = enquiry.replace("<OrgnlTxId>", group + "<OrgnlTxId>")
        assert read_final_statuses(hubs[1], message) == [expected]


def test_a_return_debits_no_transfer_with_a_uuid_for_another_credit(network, hubs, tmp_path):
    options = ["--from", "0-5", "--to", "1-7", "--amount", 500, "--reference", create_uetr(60)]
    network.run_command("transfer", *options)
    position = hubs[1].find_event("payment", create_uetr(60)).get("position")
    settle_payment(hubs, 61, "T-61", has_uetr=False)
    name = format_ids(transaction="T-61", position=position)
    originals = [name, name + ORIGINAL_AMOUNT, name.replace("T-61", "OWN") + ORIGINAL_AMOUNT]
    returns = [format_return(ids, return_id=f"R6{index}") for index, ids in enumerate(originals)]
    assert hubs[1].read_statuses(format_returns(*returns)) == ["RJCT NOOR", "RJCT NOOR", "ACSC"]
    for ids in originals[:2]:
        result = run_return_file(network, tmp_path / "return.xml", ids, "R69", exit_code=1)
        assert "does not match" in result["error"]
    assert network.read_credit("1-7") == 400


def test_a_return_is_not_paid_if_its_agents_name_two_payers(hubs):
    settle_payment(hubs, 70, "T-70", has_uetr=False)
    returns = [
        format_return(format_ids(transaction="T-70") + format_parties(payer, 1), "1", f"R7{payer}")
        for payer in (2, 0)
    ]
    assert read_final_statuses(hubs[1], format_returns(*returns)) == ["RJCT RC01", "ACSC"]


def test_a_return_that_names_a_credit_with_a_uetr_only_by_an_id_is_substituted(network, hubs):
    document = format_returns(format_return(format_ids(transaction="OTHER"), return_id="R80"))
    options = ["--original", settle_payment(hubs, 80, "T-80"), "--reason", "AC04", "--amount", 100]
    options += ["--reference", "R80", "--remittance", document.split("\n", 1)[1]]
    network.run_command("return", *options, key_path=network.directory / "bank-1/terminal.key")
    assert hubs[0].find_event("return", 'reference="R80"').get("content") == "substitute"


def test_recalls_that_share_a_clearing_reference_of_the_hub_are_all_delivered(hubs):
    for number in (90, 91):
        settle_payment(hubs, number, f"T-{number}", has_uetr=False)
        ids = format_ids(transaction=f"T-{number}", position="CYCLE:1")
        assert hubs[0].read_statuses(format_about(RECALL, ids, number=90)) == ["ACTC"]
    assert len(list_events(hubs, 1, "recall", "CYCLE:1", 92)) == 2


def test_a_recall_of_an_earlier_payment_goes_to_its_receiver(hubs):
    settle_payment(hubs, 100, "T-100", has_uetr=False)
    ids = format_ids(transaction="T-100") + format_date(OTHER_DATE)
    message = format_about(RECALL, ids, payer=0, number=100)
    assert hubs[0].read_statuses(add_receiver(message, BICS[2])) == ["ACTC"]
    assert list_events(hubs, 1, "recall", "T-100", 101) == []
    assert hubs[2].find_event("recall", "T-100").get("from") == "0-5"


def test_a_rejected_payment_does_not_hold_back_the_recall_of_an_earlier_one(hubs):
    payment = format_payment(105, "T-105", has_uetr=False).replace(">5<", ">9000000<")
    assert hubs[0].read_statuses(payment) == ["RJCT AM04"]
    name = format_ids(transaction="T-105")
    assert read_final_statuses(hubs[0], format_about(ENQUIRY, name)) == ["RJCT AM04"]
    for date, expected in [(TODAY, "PDNG NOOR"), (OTHER_DATE, "ACTC")]:
        recall = format_about(RECALL, name + format_date(date), format_parties(0, 1), number=105)
        assert hubs[0].read_statuses(recall) == [expected]


def test_a_recall_answer_to_an_unknown_bank_is_not_rejected(hubs):
    message = add_receiver(format_followup(RECALL_ANSWER, 110), "ZZZZDEFFXXX")
    assert hubs[1].read_statuses(message) == ["PDNG RC01"]


def test_a_recall_answer_is_delivered_once_whether_or_not_its_original_is_found(hubs):
    position = settle_payment(hubs, 120, "T-120")
    for own_position in (None, position):
        ids = format_ids(transaction="T-120", position=own_position)
        message = format_about(RECALL_ANSWER, ids, format_parties(0, 1), number=120)
        assert hubs[1].read_statuses(message) == ["ACTC"]
    assert len(list_events(hubs, 0, "recall-answer", "T-120", 121)) == 1


def test_a_recall_answer_with_another_status_is_no_repeat(hubs):
    settle_payment(hubs, 130)
    message = format_followup(RECALL_ANSWER, 130, payer=0)
    assert hubs[1].read_statuses(message.replace("RJCR", "PDCR")) == ["ACTC"]
    assert hubs[1].read_statuses(message) == ["PDNG AM05"]


def test_the_rejection_of_an_ambiguous_transaction_binds_a_gateway_that_accepts_it(hubs):
    """Release 0.5.0 finds the edited messages valid, like the unedited ones here."""
    ids = format_ids(transaction="T-170", position=settle_payment(hubs, 170, "T-170", False))
    for hub, message, old, new in [
        (hubs[0], format_payment(171), "</PmtId>", "</PmtId><PmtId/>"),
        (
            hubs[1],
            format_returns(format_return(ids, return_id="R170")),
            ids,
            ids + format_ids(None, "T-170"),
        ),
    ]:
        assert hub.read_statuses(message.replace(old, new)) == ["RJCT FF01"]
        assert hub.read_statuses(message) == ["RJCT AM05"]
    assert read_final_statuses(hubs[0], format_followup(ENQUIRY, 171)) == ["RJCT FF01"]


def add_supplement(message, attributes, parent="CdtTrfTxInf"):
    split = f'<Split xmlns="urn:example:split" {attributes}/>'
    return message.replace(
        f"</{parent}>", f"<SplmtryData><Envlp>{split}</Envlp></SplmtryData></{parent}>"
    )


def test_a_changed_attribute_is_a_conflict(network, hubs, tmp_path):
    hint = 'xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:schemaLocation="a b"'
    for index, (attributes, expected) in enumerate(
        [
            ('beneficiary="Alice" share="1"', "ACSC"),
            (f'share="1" beneficiary=" Alice" {hint}', "ACSC"),
            ('beneficiary="Bob" share="1"', "RJCT AM05"),
        ]
    ):
        (path := tmp_path / f"{index}.xml").write_text(
            add_supplement(format_payment(160), attributes)
        )
        assert read_final_statuses(hubs[0], path.read_text()) == [expected]
        network.run_command("transfer", "--file", path, exit_code=0 if expected == "ACSC" else 3)
        [fields] = read_fields(f"{path}.pacs.002.xml", "TxInfAndSts", "TxSts", "Cd")
        assert " ".join(filter(None, fields)) == expected
    for name, expected in [("Alice", "ACTC"), ("Bob", "PDNG AM05")]:
        recall = add_supplement(format_followup(RECALL, 160), f'beneficiary="{name}"', "TxInf")
        assert read_final_statuses(hubs[0], recall) == [expected]


def test_only_the_attributes_of_the_transaction_count_and_they_always_do(hubs):
    for share in "12":
        message = add_supplement(format_payment(165), 'share="1"')
        message = add_supplement(message, f'sent="{share}"', "FIToFICstmrCdtTrf")
        assert read_final_statuses(hubs[0], message) == ["ACSC"]
    # A malformed time makes this copy invalid, as an unknown agent would.
    invalid = add_supplement(format_payment(165), 'share="2"').replace(
        "<ChrgBr>", "<XpryDtTm>x</XpryDtTm><ChrgBr>"
    )
    assert hubs[0].read_statuses(invalid) == ["RJCT AM05"]


def test_a_credit_of_a_bank_without_a_replica_makes_an_enquiry_ambiguous(
    network, hubs, tmp_path_factory
):
    home = tmp_path_factory.mktemp("bank") / "bank-4"
    network.run_command("register", "bank", "--directory", home, "--name", "New", "--bank", 4)
    network.submit_proposal(home.parent, "add-bank", home / "bank.json")
    shutil.copy(network.genesis_path, home)
    network.run_command("admin", "open-account", "4-1", key_path=home / "admin.key")
    options = ["--account", "4-1", "--amount", 500]
    network.submit_proposal(tmp_path_factory.mktemp("issue"), "issue", *options)
    options = ["--from", "4-1", "--to", "1-5", "--amount", 500, "--reference", create_uetr(140)]
    network.run_command("transfer", *options, key_path=home / "admin.key")
    payment = format_payment(140, "T-140", payer=1, payee=0).replace(">5<", ">9000000<")
    assert hubs[1].read_statuses(payment) == ["RJCT AM04"]
    enquiry = format_about(ENQUIRY, format_ids(transaction="R140", number=140))
    assert hubs[1].read_statuses(enquiry)[0].split()[0] == "PDNG"


def test_a_pruned_payment_gives_no_status_that_its_record_does_not_show(network, hubs, tmp_path):
    """It prunes the history of this module's cluster, so it is the last test."""
    position = settle_payment(hubs, 150)
    assert hubs[0].read_statuses(add_supplement(format_payment(152), 'share="1"')) == ["ACSC"]
    excess = format_return(format_ids(number=150), "99", "R150")
    assert hubs[1].read_statuses(format_returns(excess)) == ["RJCT AM09"]
    answer = format_about(RECALL_ANSWER, format_ids(position=position), format_parties(0, 1))
    assert hubs[1].read_statuses(answer) == ["ACTC"]
    settle_payment(hubs, 150, payer=1, payee=0)
    last_position = settle_payment(hubs, 151, "T-151", has_uetr=False, payer=1, payee=0)
    prune_history(network, tmp_path, hubs[1], last_position)
    name = format_ids(transaction="T-151")

    def read_status(ids):
        return hubs[1].read_statuses(format_about(ENQUIRY, ids))[0]

    client = network.create_client()
    for _ in range(RECENT_BLOCK_COUNT):
        client.read_balance("0-1")
    wait_until(lambda: read_status(name + format_parties(1, 2)) != "PDNG NOOR")
    for ids in [
        format_ids(transaction="R150", number=150),
        name + ORIGINAL_AMOUNT.replace(">5<", ">6<"),
        name + format_parties(1, 2),
    ]:
        assert read_status(ids).split()[0] == "PDNG"
    assert read_final_statuses(hubs[1], format_about(ENQUIRY, name)) == ["ACSC"]
    assert hubs[0].read_statuses(add_supplement(format_payment(152), 'share="2"')) == ["PDNG NARR"]
    assert hubs[1].read_statuses(answer) == ["ACTC"]
