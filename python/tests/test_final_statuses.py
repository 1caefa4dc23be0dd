"""A transaction gets `RJCT` only if no copy has settled, and none will."""

import concurrent.futures
import datetime
import re
import shutil
import subprocess
import time
import unicodedata

import pytest
from hub import Hub, format_followup, read_final_statuses, run_gateway, run_hub_cluster
from iso_messages import (
    BICS,
    create_uetr,
    format_agent,
    format_pacs_004,
    format_pacs_008,
    read_fields,
)
from local_cluster import wait_until

INSTANT_LIFETIME_S = 8
DECLINE = "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>"
INSTRUMENT = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>"
DATE_PATTERN = "<IntrBkSttlmDt>.*?</IntrBkSttlmDt>"


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    # Later rules retain expired records, which would spare the searches of the history.
    directory = tmp_path_factory.mktemp("cluster")
    with run_hub_cluster(directory, INSTANT_LIFETIME_S, rules_version=5) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def hubs(network):
    return [Hub(url) for url in network.gateway_urls]


def format_instant_payment(number, day_offset=0):
    now = datetime.datetime.now(datetime.UTC)
    elements = f"{INSTRUMENT}<AccptncDtTm>{now.isoformat()}</AccptncDtTm>"
    text = format_pacs_008((number, "1")).replace("<ChrgBr>", elements + "<ChrgBr>")
    return replace_date(text, day_offset)


def replace_date(message, day_offset):
    date = datetime.datetime.now(datetime.UTC).date() + datetime.timedelta(day_offset)
    return re.sub(DATE_PATTERN, f"<IntrBkSttlmDt>{date}</IntrBkSttlmDt>", message)


def format_payment_with_id(transaction_id):
    return re.sub("<UETR>.*</UETR>", f"<TxId>{transaction_id}</TxId>", format_pacs_008((0, "1")))


def test_an_invalid_copy_of_an_expired_payment_is_not_rejected(network, hubs):
    messages = (format_instant_payment(number, -1) for number in range(10, 20))
    # On a slow machine a payment can miss its lifetime.
    message = next(own for own in messages if hubs[0].read_statuses(own) == ["ACSC"])
    # This leaves a conflict in the history.
    hubs[0].post_message(replace_date(message, 2))
    time.sleep(INSTANT_LIFETIME_S + 2)
    for copy in (replace_date(message, 2), message.replace("+00:00</Acc", "</Acc")):
        assert hubs[0].read_statuses(copy) == ["ACSC"]
    # The history cannot show that this one never settled.
    unknown = message.replace("<UETR>abc", "<UETR>abd").replace("EUR", "USD")
    assert hubs[0].read_statuses(unknown) == ["PDNG DT01"]


def test_a_rejection_that_depends_on_the_time_zone_is_recorded(network, hubs):
    for number in range(20, 30):
        if hubs[0].read_statuses(format_instant_payment(number, 2)) == ["RJCT DT01"]:
            break
    lookup = network.run_command("lookup", "--reference", create_uetr(number), exit_code=3)
    assert lookup["status"] == "rejected"


def test_a_new_agent_is_not_rejected_under_an_outdated_directory(network, hubs, tmp_path):
    paths = network.create_approved_proposal(tmp_path, "agents", "--set", "EEEEDEFF=1-8")
    message = format_pacs_008((30, "1")).replace(BICS[1], "EEEEDEFF")
    # To the gateway, a change just after the delivery looks like one that its replicas lack.
    started_at = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        statuses = executor.submit(hubs[0].read_statuses, message)
        time.sleep(0.5)
        network.run_command(
            "admin", "submit", *paths, key_path=network.directory / "bank-0/admin.key"
        )
        is_timely = time.monotonic() - started_at < 4
        assert statuses.result() == ["ACSC"] or not is_timely


def test_a_return_whose_credit_is_not_found_can_settle_later(hubs):
    message = format_pacs_004("R40", 40, "1")
    assert hubs[1].read_statuses(message) == ["PDNG NOOR"]
    assert hubs[0].read_statuses(format_pacs_008((40, "1"))) == ["ACSC"]
    assert read_final_statuses(hubs[1], message) == ["ACSC"]


def test_a_recall_with_an_unknown_original_or_agent_stays_pending(hubs):
    assert hubs[0].read_statuses(format_followup("camt.056.001.08", 50)) == ["PDNG NOOR"]
    answer = format_followup("camt.029.001.09", 50, payer=0).replace(BICS[0], "ZZZZUS33")
    assert hubs[1].read_statuses(answer) == ["PDNG RC01"]


def test_another_spelling_of_an_id_neither_pays_again_nor_is_rejected(network, hubs):
    credit, first_id = network.read_credit("1-5"), "MÜLLER 17"
    assert hubs[0].read_statuses(format_payment_with_id(first_id)) == ["ACSC"]
    for spelling in (
        unicodedata.normalize("NFD", first_id),
        first_id.replace(" ", "  "),
        first_id.replace(" ", "\n" + " " * 40),
        first_id.replace("LL", "L\n  L"),
        first_id.replace("7", "\uff17"),
    ):
        assert hubs[0].read_statuses(format_payment_with_id(spelling)) == ["ACSC"]
    assert hubs[0].read_statuses(format_payment_with_id("INV  18")) == ["RJCT FF01"]
    assert hubs[0].read_statuses(format_payment_with_id("INV 18")) == ["RJCT FF01"]
    assert network.read_credit("1-5") == credit + 100


def test_a_file_pays_no_other_spelling_of_an_id(network, hubs, tmp_path):
    credit, path = network.read_credit("1-5"), tmp_path / "message.xml"
    path.write_text(format_payment_with_id("INV  19"))
    assert "single spaces" in network.run_command("transfer", "--file", path, exit_code=1)["error"]
    assert hubs[0].read_statuses(format_payment_with_id("INV 19")) == ["ACSC"]
    command = network.create_command("transfer", "--file", path)
    wait_until(lambda: subprocess.run(command, check=False).returncode == 0)
    assert network.read_credit("1-5") == credit + 100


def test_the_rejection_of_an_instant_return_outlasts_the_instant_lifetime(network, hubs, tmp_path):
    assert hubs[0].read_statuses(format_pacs_008((55, "1"))) == ["ACSC"]
    now = datetime.datetime.now(datetime.UTC).isoformat()
    elements = f"{INSTRUMENT}<AddtlDtTm><AccptncDtTm>{now}</AccptncDtTm></AddtlDtTm></TxInf>"
    message = format_pacs_004("R55", 55, "1").replace("</TxInf>", elements)
    message = re.sub(DATE_PATTERN, "", message).replace(BICS[0], "FFFFDEFF")
    assert hubs[1].read_statuses(message) == ["RJCT RC01"]
    network.submit_proposal(tmp_path, "agents", "--set", "FFFFDEFF=0-8")
    time.sleep(INSTANT_LIFETIME_S + 2)
    assert read_final_statuses(hubs[1], message) == ["RJCT RC01"]


def test_an_enquiry_has_the_reason_of_a_decline_whose_record_has_expired(network, hubs):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        # On a slow machine a reservation can miss its lifetime.
        for number in range(90, 100):
            message = format_instant_payment(number, -1).replace(BICS[1], BICS[2])
            statuses = executor.submit(hubs[0].read_statuses, message)
            while not statuses.done():
                hubs[2].post_message(format_followup("pacs.002.001.10", number, DECLINE, 0))
            if statuses.result() + hubs[0].read_statuses(message) == ["RJCT AC04"] * 2:
                break
    time.sleep(INSTANT_LIFETIME_S + 2)
    network.read_credit("0-1")
    assert hubs[0].read_statuses(format_followup("pacs.028.001.03", number)) == ["RJCT AC04"]


def test_a_rerun_keeps_the_reason_of_a_decline(network, hubs, tmp_path):
    path = tmp_path / "message.xml"
    path.write_text(format_pacs_008((60, "1")).replace(BICS[1], BICS[2]))
    with concurrent.futures.ThreadPoolExecutor() as executor:
        first_run = executor.submit(network.run_command, "transfer", "--file", path, exit_code=3)
        hubs[2].find_event("reservation", create_uetr(60))
        hubs[2].post_message(format_followup("pacs.002.001.10", 60, DECLINE, 0))
        first_run.result()
    network.run_command("transfer", "--file", path, exit_code=3)
    assert read_fields(f"{path}.pacs.002.xml", "TxInfAndSts", "TxSts", "Cd") == [("RJCT", "AC04")]


def test_a_copy_of_an_open_payment_with_another_map_gets_its_result(network, hubs, tmp_path):
    message = format_pacs_008((70, "1")).replace(BICS[1], BICS[2])
    (tmp_path / "message.xml").write_text(message)
    (tmp_path / "map.csv").write_text(f"identifier,account\n{BICS[0]},0-9\n")
    command = [
        "transfer",
        "--file",
        tmp_path / "message.xml",
        "--account-map",
        tmp_path / "map.csv",
    ]
    key_path = tmp_path / "desk.key"
    network.run_command("keygen", "--terminal", key_path)
    request = network.run_command("admin", "request-enrolment", "--bank", 0, key_path=key_path)
    admin_path = network.directory / "bank-0/admin.key"
    network.run_command(
        "admin", "enrol", request["enrolment"], "--accounts", "0-9", key_path=admin_path
    )
    for name in ("reading.key", "tag.key"):
        shutil.copy(admin_path.with_name(name), tmp_path)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(hubs[0].read_statuses, message)
        hubs[2].find_event("reservation", create_uetr(70))
        try:
            # This key may not read the reservation.
            network.run_command(*command, key_path=key_path, exit_code=5)
            waiting_run = executor.submit(network.run_command, *command)
            time.sleep(2)
        finally:
            hubs[2].post_message(format_followup("pacs.002.001.10", 70, "<TxSts>ACCP</TxSts>", 0))
        waiting_run.result()


def test_a_settled_transaction_stays_settled_under_a_new_tag_key(network, hubs, tmp_path):
    message = format_pacs_008((80, "1")).replace(
        format_agent("DbtrAgt", 0), format_agent("DbtrAgt", 2)
    )
    assert hubs[2].read_statuses(message) == ["ACSC"]
    network.run_command("keygen", "--tag-key", network.directory / "bank-2/tag.key")
    network.run_command("admin", "publish-keys", key_path=network.directory / "bank-2/admin.key")
    (tmp_path / "map.csv").write_text(f"identifier,account\n{BICS[1]},1-6\n")
    with run_gateway(
        network, "--without-tls", "--account-map", tmp_path / "map.csv", bank=2
    ) as url:
        for copy in (re.sub(DATE_PATTERN, "", message), message):
            assert Hub(url).read_statuses(copy) == ["ACSC"]


def test_an_id_with_an_added_space_does_not_pay_again(network, hubs, tmp_path):
    credit, path = network.read_credit("1-5"), tmp_path / "copy.xml"
    assert hubs[0].read_statuses(format_payment_with_id("INV21")) == ["ACSC"]
    wait_until(lambda: network.create_client().look_up_reference("INV21"))
    path.write_text(format_payment_with_id("INV 21"))
    assert hubs[0].read_statuses(path.read_text())[0].startswith("PDNG")
    network.run_command("transfer", "--file", path, exit_code=5)
    assert network.read_credit("1-5") == credit + 100
    assert hubs[0].read_statuses(path.read_text().replace(">Creditor<", ">Other<")) == ["ACSC"]


@pytest.mark.parametrize("is_file", [False, True])
def test_an_id_that_has_lost_or_moved_a_space_does_not_pay_again(network, hubs, tmp_path, is_file):
    def deliver_message(message):
        if not is_file:
            return hubs[0].read_statuses(message)[0][:4]
        (tmp_path / "message.xml").write_text(message)
        command = network.create_command("transfer", "--file", tmp_path / "message.xml")
        subprocess.run(command, capture_output=True, check=False)
        return read_fields(tmp_path / "message.xml.pacs.002.xml", "TxInfAndSts", "TxSts")[0][0]

    credit, number = network.read_credit("1-5"), 20 + is_file
    first, *copies = (
        format_payment_with_id(f"{own}{number}") for own in ("A B C", "ABC", "AB C", "ABC ")
    )
    assert deliver_message(first) == "ACSC"
    wait_until(lambda: network.create_client().look_up_reference(f"A B C{number}"))
    assert [*map(deliver_message, [*copies, first])] == ["PDNG"] * 3 + ["ACSC"]
    assert network.read_credit("1-5") == credit + 100
    for index, copy in enumerate(copies):
        assert deliver_message(copy.replace(">Creditor<", f">Other {index}<")) == "ACSC"


def test_concurrent_spellings_with_spaces_pay_once(network, hubs):
    credit = network.read_credit("1-5")
    messages = [format_payment_with_id(f"{'RACE22'[:i]} {'RACE22'[i:]}") for i in range(1, 6)]
    with concurrent.futures.ThreadPoolExecutor(len(messages)) as executor:
        statuses = [own[0][:4] for own in executor.map(hubs[0].read_statuses, messages)]
    assert sorted(statuses) == ["ACSC"] + ["PDNG"] * 4
    assert network.read_credit("1-5") == credit + 100


@pytest.mark.parametrize(
    ("first", "copy"), [("REJ23", "REJ 23"), ("REJ 24", "REJ24"), ("R EJ25", "RE J25")]
)
def test_a_rejected_id_does_not_settle_with_other_spaces(network, hubs, first, copy):
    def format_payment(transaction_id):
        return format_payment_with_id(transaction_id).replace('">1<', '">99999999<')

    assert hubs[0].read_statuses(format_payment(first)) == ["RJCT AM04"]
    network.read_credit("0-5")
    assert hubs[0].read_statuses(format_payment(copy)) == ["PDNG NARR"]


@pytest.mark.parametrize(
    ("name", "space"), [(create_uetr(26), "\n  {}"), ("T" * 35, " {}"), ("U" * 35, " {} ")]
)
def test_a_copy_whose_id_is_invalid_by_its_white_space_is_not_rejected(hubs, name, space):
    message = format_payment_with_id(name) if len(name) == 35 else format_pacs_008((26, "1"))
    assert hubs[0].read_statuses(message) == ["ACSC"]
    copy = message.replace(name, name[:14] + space.format(name[14]) + name[15:])
    assert hubs[0].read_statuses(copy)[0] in ("ACSC", "PDNG NARR")


def test_an_invalid_payment_does_not_get_the_status_of_an_earlier_use_of_its_id(network, hubs):
    """Under rules version 5, a `TxId` is free once its instant record has expired."""

    def format_payment(name):
        return re.sub("<UETR>.*</UETR>", f"<TxId>{name}</TxId>", format_instant_payment(0))

    names = (f"SWEEP{number}" for number in range(10))
    name = next(own for own in names if hubs[0].read_statuses(format_payment(own)) == ["ACSC"])
    deadline = "<XpryDtTm>2999-01-01T00:00:00</XpryDtTm><ChrgBr>"

    def is_rejected():
        invalid = format_payment(name).replace("<ChrgBr>", deadline)
        return hubs[0].read_statuses(invalid) == ["RJCT DT01"]

    wait_until(is_rejected)
    copy = format_payment(name).replace("+00:00</Acc", "</Acc")
    assert hubs[0].read_statuses(copy) == ["ACSC"]


def test_different_payments_whose_ids_differ_in_their_spaces_all_settle(hubs):
    message = format_pacs_008(*[(number, "1") for number in range(5)])
    for index in range(5):
        name = f"{'MANY27'[: index + 1]} {'MANY27'[index + 1 :]}"
        message = message.replace(f"<UETR>{create_uetr(index)}</UETR>", f"<TxId>{name}</TxId>")
    assert hubs[0].read_statuses(message) == ["ACSC"] * 5


def test_other_spaces_are_compared_with_a_terminals_transfer_and_under_a_new_tag_key(network, hubs):
    def format_payment(name, amount=1):
        message = format_payment_with_id(name).replace('">1<', f'">{amount}<')
        return message.replace(format_agent("DbtrAgt", 0), format_agent("DbtrAgt", 2))

    client = network.create_client(2)
    client.submit_request(client.sign_transfer("2-5", "1-5", 7, reference="KEY28"))
    for name in ("KEY 28", "KEY29", "KEY 30"):
        assert hubs[2].read_statuses(format_payment(name)) == ["ACSC"]
    network.run_command("keygen", "--tag-key", network.directory / "bank-2/tag.key")
    network.run_command("admin", "publish-keys", key_path=network.directory / "bank-2/admin.key")
    with run_gateway(network, bank=2) as url:
        assert Hub(url).read_statuses(format_payment("KEY30")) == ["PDNG NARR"]
        assert Hub(url).read_statuses(format_payment("KEY 29", amount=2)) == ["ACSC"]


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="^B818"))
def test_an_id_that_has_lost_its_space_does_not_pay_again_beside_a_third_spelling(hubs):
    other = format_payment_with_id("T HIRD31").replace(">Creditor<", ">Other<")
    for message in (other, format_payment_with_id("THIRD 31")):
        assert hubs[0].read_statuses(message) == ["ACSC"]
    assert hubs[0].read_statuses(format_payment_with_id("THIRD31")) != ["ACSC"], "B818: paid twice"


@pytest.mark.parametrize(
    ("irregular", "normal", "remittance"),
    [
        ("INV  80", "INV 80", "text"),
        ("INV 8  1", "INV 8 1", "text"),
        ("INV  8200", "INV 8200", ""),
        pytest.param(
            "INV   83",
            "INV 83",
            "text",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="B1034: no bound"),
        ),
    ],
)
def test_the_normal_spelling_of_an_id_that_was_paid_irregularly_is_not_paid(
    network, hubs, irregular, normal, remittance
):
    # Like release 0.5.0, the SDK pays the id as it is spelled.
    client = network.create_client()
    client.submit_request(client.sign_transfer("0-5", "1-5", 100, remittance, reference=irregular))
    wait_until(lambda: client.look_up_reference(irregular))
    assert hubs[0].read_statuses(format_payment_with_id(normal)) != ["ACSC"]
