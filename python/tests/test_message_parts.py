"""Each part of a confirmed message reaches the other bank, and no part reveals another payment."""

import re

import pytest
from hub import Hub, format_followup, read_final_statuses
from iso_messages import create_uetr, format_agent, format_pacs_008
from local_cluster import run_cluster

RECALL, RECALL_ANSWER = "camt.056.001.08", "camt.029.001.09"
SUPPLEMENT = '<SplmtryData><Envlp><a xmlns="urn:a">MARKER</a></Envlp></SplmtryData>'


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), has_gateways=True) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def hubs(network):
    return [Hub(url) for url in network.gateway_urls]


def add_supplement(message):
    return re.sub(r"(</\w+></Document>)", SUPPLEMENT + r"\1", message)


def test_the_supplement_of_a_message_reaches_the_payee_of_its_only_transaction(hubs):
    assert hubs[0].read_statuses(add_supplement(format_pacs_008((10, "1")))) == ["ACSC"]
    event = hubs[1].find_event("payment", create_uetr(10))
    assert (event.get("content"), event.findtext(".//{urn:a}a")) == ("message", "MARKER")
    assert hubs[0].read_statuses(format_pacs_008((10, "1"))) == ["ACSC"]


def test_the_supplement_of_several_transactions_stops_only_new_ones(network, hubs, tmp_path):
    assert hubs[0].read_statuses(format_pacs_008((20, "1"))) == ["ACSC"]
    message, path = add_supplement(format_pacs_008((20, "1"), (21, "1"))), tmp_path / "message.xml"
    path.write_text(message)
    assert "SplmtryData" in network.run_command("transfer", "--file", path, exit_code=1)["error"]
    assert hubs[0].read_statuses(message) == ["ACSC", "RJCT CH17"]
    assert hubs[0].read_statuses(format_pacs_008((21, "1")))[0].startswith("RJCT")


def test_a_recall_carries_the_reason_of_its_own_group(hubs):
    hubs[0].post_message(format_pacs_008((30, "1"), (31, "1"), (32, "1")))

    def format_container(number, code):
        reason = f"<CtrlSum>77</CtrlSum><CxlRsnInf><Rsn><Cd>{code}</Cd></Rsn></CxlRsnInf>"
        group = f"<OrgnlGrpInfAndCxl>{reason}</OrgnlGrpInfAndCxl>" if code else ""
        return (
            f"<Undrlyg>{group}<TxInf><OrgnlUETR>{create_uetr(number)}</OrgnlUETR></TxInf></Undrlyg>"
        )

    codes = {30: "FRAD", 31: "DUPL", 32: None}
    containers = "".join(map(format_container, codes, codes.values()))
    message = re.sub("<Undrlyg>.*</Undrlyg>", containers, format_followup(RECALL, 30))
    assert read_final_statuses(hubs[0], message) == ["ACTC"] * 3
    for number, code in codes.items():
        event = hubs[1].find_event("recall", create_uetr(number))
        assert (event.findtext(".//{*}Cd"), event.find(".//{*}CtrlSum")) == (code, None)


def test_a_recall_with_a_part_that_cannot_be_passed_on_is_rejected_unless_delivered(hubs):
    hubs[0].post_message(format_pacs_008((40, "1"), (41, "1")))
    delivered, new = (format_followup(RECALL, number) for number in (40, 41))
    assert read_final_statuses(hubs[0], delivered) == ["ACTC"]
    assert read_final_statuses(hubs[0], add_supplement(delivered)) == ["ACTC"]
    for message in (add_supplement(new), new):
        assert read_final_statuses(hubs[0], message) == ["RJCT CH17"]


@pytest.mark.parametrize(
    ("event_type", "options"), [("recall", []), ("recall-answer", ["--answer"])]
)
def test_a_recall_from_the_command_line_has_its_text(network, hubs, event_type, options):
    accounts = ["--from", "0-1", "--to", "3-1", "--amount", 70]
    network.run_command(
        "recall", *options, *accounts, "--reference", "CXL-1", "--remittance", "a<b"
    )
    event = hubs[3].find_event(event_type, 'to="3-1"')
    texts = [event.findtext(f".//{{*}}{name}") for name in ("AddtlInf", "OrgnlIntrBkSttlmAmt")]
    assert (event.get("content"), texts) == ("substitute", ["a<b", "0.70"])


def test_a_header_is_not_copied_without_a_bound(network, hubs):
    levels = "<PmtTpInf>" + "<SvcLvl><Cd>SEPA</Cd></SvcLvl>" * 3_000 + "</PmtTpInf></GrpHdr>"
    message = format_pacs_008(*((number, "1") for number in range(100, 150)))
    credit = network.read_credit("1-5")
    with hubs[0].send_call("/messages", message.replace("</GrpHdr>", levels)) as response:
        assert (response.status, b"fewer transactions" in response.read()) == (400, True)
    assert network.read_credit("1-5") == credit


def test_a_rejected_recall_is_not_confirmed_under_another_name_of_its_original(hubs):
    position = hubs[0].post_message(format_pacs_008((2701, "1")))[0].findtext("{*}ClrSysRef")
    recall = format_followup(RECALL, 2701)
    for message in (add_supplement(recall), recall):
        assert read_final_statuses(hubs[0], message) == ["RJCT CH17"]
    renamed = format_followup(RECALL, 2701, f"<OrgnlClrSysRef>{position}</OrgnlClrSysRef>")
    assert read_final_statuses(hubs[0], renamed) == ["PDNG AM05"]


def test_a_recall_to_another_receiver_is_no_repeat(hubs):
    date = "<OrgnlIntrBkSttlmDt>2020-01-01</OrgnlIntrBkSttlmDt>"
    for receiver, expected in ((1, "ACTC"), (2, "PDNG AM05"), (1, "ACTC")):
        parties = "".join(
            f"<{name}>{format_agent('Agt', bank)}</{name}>"
            for name, bank in (("Assgnr", 0), ("Assgne", receiver))
        )
        message = format_followup(RECALL, 2702, date).replace("</Id>", "</Id>" + parties)
        assert hubs[0].read_statuses(message) == [expected]


def test_a_recall_that_may_be_delivered_in_another_form_is_not_rejected(hubs):
    recall, uetr = format_followup(RECALL, 2709, payer=0), create_uetr(2709)
    for message in (
        recall.replace("</OrgnlUETR>", f"</OrgnlUETR><OrgnlUETR>{uetr}</OrgnlUETR>"),
        recall.replace(uetr, f"{uetr[:14]}\n{uetr[14:]}"),
    ):
        assert hubs[0].read_statuses(message) == ["PDNG FF01"]


def test_the_rejection_of_an_oversized_supplement_is_recorded(hubs):
    """Release 0.5.0 drops the supplement, and so would pay the transaction."""
    message = format_pacs_008((2704, "1"))
    supplement = f"<SplmtryData><Envlp><Scan>{'A' * 140_000}</Scan></Envlp></SplmtryData>"
    oversized = message.replace("</CdtTrfTxInf>", "</CdtTrfTxInf>" + supplement)
    for copy in (oversized, message):
        assert hubs[0].read_statuses(copy) == ["RJCT FF01"]
