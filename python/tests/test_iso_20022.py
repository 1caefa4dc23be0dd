"""pacs.008, pacs.004, pacs.002 and camt.053, through the command line and the package."""

import datetime
import os
import re
import subprocess
from xml.etree import ElementTree

import pytest
from iso_messages import (
    ACCOUNT_MAP,
    BICS,
    CREATION_TIME,
    IBAN,
    create_uetr,
    format_agent,
    format_pacs_004,
    format_pacs_008,
    read_fields,
)
from local_cluster import create_cluster, run_cluster

import wulan

GENESIS_PARAMETERS = {"currency": {"code": "EUR", "exponent": 2}}
DATE = CREATION_TIME[:10]
MESSAGE = format_pacs_008((1, "12.50", "invoice", IBAN), (2, "1"))


@pytest.fixture
def pay_text(network, tmp_path):
    (tmp_path / "map.csv").write_text(ACCOUNT_MAP)

    def pay_message(text, bank=0, name="message.xml", encoding="utf-8", **options):
        (tmp_path / name).write_bytes(text.encode(encoding))
        client = network.create_client(bank)
        return client.pay_message(tmp_path / name, account_map=tmp_path / "map.csv", **options)

    return pay_message


FOREIGN_AGENT = format_agent("InstdAgt", 2).replace(BICS[2], "ZZZZUS33")
LEI = "<LEI>529900T8BM49AURSDO55</LEI>"
MEMBER_ID = "<ClrSysMmbId><MmbId>021000021</MmbId></ClrSysMmbId>"
INVALID_EDITS = [
    ("<NbOfTxs>2", "<NbOfTxs>3", "it has 2 transactions, but NbOfTxs is 3"),
    ("<NbOfTxs>2", "<NbOfTxs>1", "line 12, transaction 2: NbOfTxs is only 1"),
    ("<NbOfTxs>2", "<NbOfTxs>5000001", "expected 1 to 5000000"),
    (">13.50", ">13.51", "total 13.50, but TtlIntrBkSttlmAmt is 13.51"),
    ("</NbOfTxs>", "</NbOfTxs><CtrlSum>1350</CtrlSum>", "CtrlSum is 1350.00"),
    ('"EUR">13', '"USD">13', 'GrpHdr: TtlIntrBkSttlmAmt is in "USD"'),
    ('"EUR">12', '"USD">12', 'transaction 1: IntrBkSttlmAmt is in "USD"'),
    (' Ccy="EUR">12', ">12", "IntrBkSttlmAmt/@Ccy is missing"),
    *[
        ("12.50", text, f'"{text}" is not an amount')
        for text in ["12.501", "12,50", "-12.50", "1.25E1", "", ".", "1 2.50", "1.0.0", "9" * 20]
    ],
    ("12.50", "1<b/>2.50", 'expected an XML element, found the text "1"'),
    ("<ChrgBr>", "<IntrBkSttlmAmt>1</IntrBkSttlmAmt><ChrgBr>", "occurs more than once"),
    (create_uetr(2), create_uetr(1).upper(), "is also on line 6"),
    (create_uetr(2), "INV-2", "is not a version 4 UUID"),
    (f"<UETR>{create_uetr(2)}</UETR>", "", "PmtId/UETR is missing"),
    (">E1<", f">{'E' * 36}<", "at most 35 printable characters"),
    (BICS[0], "ZZZZDEFF", "DbtrAgt/FinInstnId/BICFI (ZZZZDEFF)"),
    (BICS[1], BICS[2], "maps to 1-2, but CdtrAgt/FinInstnId/BICFI to bank 2"),
    (IBAN, IBAN[:-1] + "7", "wrong check digits"),
    ("</GrpHdr>", format_agent("InstdAgt", 2) + "</GrpHdr>", "maps to bank 2"),
    ("<Dbtr>", format_agent("IntrmyAgt1", 2) + "<Dbtr>", "it has IntrmyAgt"),
    ("</GrpHdr>", FOREIGN_AGENT + "</GrpHdr>", "InstdAgt/FinInstnId/BICFI is ZZZZUS33"),
    *[
        (tag, f"<{name}><FinInstnId>{identifier}</FinInstnId></{name}>{tag}", expected)
        for tag, name, identifier, expected in [
            ("</GrpHdr>", "InstdAgt", MEMBER_ID, "differs from CdtrAgt"),
            ("<Dbtr>", "InstgAgt", LEI, "differs from DbtrAgt"),
        ]
    ],
    ("<Dbtr>", "<SttlmTmReq><TillTm>00:00:01</TillTm></SttlmTmReq><Dbtr>", "TillTm"),
    ("CLRG", "COVE", 'SttlmMtd is "COVE"'),
    (f"<IntrBkSttlmDt>{DATE}</IntrBkSttlmDt>", "", "IntrBkSttlmDt is missing"),
    ("pacs.008", "pacs.003", 'it is a "pacs.003.001.08"'),
    ("pacs.008", "pacs.028", "only a gateway takes"),
    ("</IntrBkSttlmDt", "99</IntrBkSttlmDt", f'IntrBkSttlmDt is "{DATE}99"'),
    ("<ChrgBr>", "<CdtTrfTxInf/><ChrgBr>", "it contains another CdtTrfTxInf"),
    ("\n<Document", "\r\r<!DOCTYPE a><Document", "line 3: a DOCTYPE"),
    ("001.08", "001.02", "expected pacs.008.001.08 or later"),
    (IBAN, "DE99120300000000202051", 'IBAN "DE99120300000000202051" has wrong check digits'),
    ("<Document", "<Document/><Document", "line 2: a second Document"),
    ("<RmtInf>", '<RmtInf xmlns="urn:other">', 'RmtInf has the namespace "urn:other"'),
    ("invoice", "&#1;", "XML does not allow the character"),
    ("urn:iso", "urn:other", "no element Document"),
    ("</Document>", "", "truncated"),
    ("</Document>", "</Document><Document/>", "a second Document"),
    ("</Nm>", "</Name>", "</Name>"),
    ("UTF-8", "ISO-8859-1", "requires UTF-8"),
    ("<Document", '<!DOCTYPE Document [<!ENTITY a "b">]><Document', "DOCTYPE is not allowed"),
    ("invoice", "&a;", 'the entity "a"'),
    ("invoice", "<a>" * 40 + "</a>" * 40, "deeper than 32 levels"),
    ("invoice", "x" * 2**20, "a tag or a text exceeds"),
    ("invoice", "<a/>" * 2**17, "CdtTrfTxInf exceeds"),
]


@pytest.mark.parametrize("edit", INVALID_EDITS, ids=lambda edit: edit[2])
def test_an_invalid_message_is_refused_before_any_payment(pay_text, tmp_path, edit):
    old_text, new_text, expected = edit
    with pytest.raises(ValueError, match=re.escape(expected)):
        pay_text(MESSAGE.replace(old_text, new_text, 1))
    assert sorted(path.name for path in tmp_path.iterdir()) == ["map.csv", "message.xml"]


@pytest.mark.parametrize("encoding", ["utf-16", "latin-1"])
def test_another_encoding_is_refused(pay_text, encoding):
    with pytest.raises(ValueError, match="UTF-8"):
        pay_text(MESSAGE.replace("invoice", "café"), encoding=encoding)


def test_every_serialization_of_a_message_is_the_same_payment(pay_text):
    expected = [(row.position, "settled", True) for row in pay_text(MESSAGE).transactions]
    for index, text in enumerate(
        [
            "\ufeff" + MESSAGE.replace("\n", "\r\n"),
            MESSAGE.replace("><", ">\n  <"),
            re.sub(r"<(/?)(?=\w)", r"<\1p:", MESSAGE).replace("xmlns", "xmlns:p"),
            MESSAGE.replace("<Document", "<Envelope><AppHdr><Fr/></AppHdr><Document")
            + "</Envelope>",
            MESSAGE.replace("12.50", " +012.5<!-- comment -->000 ").replace(">1<", ">1.<"),
            MESSAGE.replace("invoice", "<![CDATA[in]]>v&#111;ice").replace("XXX", ""),
            MESSAGE.replace(create_uetr(1), create_uetr(1).upper()),
            MESSAGE.replace("urn:iso", "urn:is&#111;").replace("+00:00", ""),
        ]
    ):
        rows = pay_text(text, name=f"{index}.xml").transactions
        assert [(row.position, row.status, row.is_repeat) for row in rows] == expected


def test_the_creditor_agent_may_be_instructed_without_a_map_entry(pay_text, tmp_path):
    (tmp_path / "map.csv").write_text(ACCOUNT_MAP.replace("BBBBFRPP,1-1\n", ""))
    agent = format_agent("InstdAgt", 1).replace("XXX", "")
    text = format_pacs_008((9, "1", "invoice", IBAN)).replace("</GrpHdr>", agent + "</GrpHdr>")
    assert pay_text(text).transactions[0].status == "settled"


def test_the_creditor_agent_may_be_instructed_without_a_bic(pay_text):
    text = format_pacs_008((91, "1", "invoice", IBAN))
    text = text.replace("</GrpHdr>", format_agent("InstdAgt", 1) + "</GrpHdr>")
    text = text.replace(f"<BICFI>{BICS[1]}</BICFI>", MEMBER_ID)
    assert pay_text(text).transactions[0].status == "settled"


def test_the_header_does_not_replace_a_return_agent_without_a_bic(pay_text):
    text = format_pacs_004("R92", 92, "1").replace(f"<BICFI>{BICS[0]}</BICFI>", LEI)
    with pytest.raises(ValueError, match="InstdAgt/FinInstnId/BICFI is missing"):
        pay_text(text.replace("</GrpHdr>", format_agent("InstdAgt", 0) + "</GrpHdr>"), bank=1)


def test_a_transaction_does_not_replace_the_agent_of_the_header(pay_text):
    text = format_pacs_008((93, "1")).replace("<Dbtr>", format_agent("InstdAgt", 1) + "<Dbtr>")
    agent = f"<InstdAgt><FinInstnId>{LEI}</FinInstnId></InstdAgt>"
    with pytest.raises(ValueError, match="InstdAgt differs from that of GrpHdr"):
        pay_text(text.replace("</GrpHdr>", agent + "</GrpHdr>"))
    text = text.replace("</GrpHdr>", format_agent("InstdAgt", 1) + "</GrpHdr>")
    assert pay_text(text).transactions[0].status == "settled"


def test_white_space_in_a_remittance_does_not_reject_a_settled_transaction(pay_text):
    transfer = format_pacs_008((94, "5", "invoice 7", IBAN))
    credit_return = format_pacs_004("R94", 94, "1").replace("closed", "invoice 7")
    for bank, text in enumerate([transfer, credit_return]):
        position = pay_text(text, bank, f"{bank}.xml").transactions[0].position
        for index, remittance in enumerate(["invoice  7", "invoice\n    7", " invoice7"]):
            report = pay_text(text.replace("invoice 7", remittance), bank, f"{bank}-{index}.xml")
            row = report.transactions[0]
            assert (row.status, row.position, row.is_repeat) == ("settled", position, True)
        report = pay_text(text.replace("invoice 7", "invoice 8"), bank, f"{bank}-other.xml")
        assert report.transactions[0].code == "reference_conflict"


def test_one_path_takes_any_sequence_of_messages(pay_text):
    pay_text(format_pacs_008((10, "1")))
    report = pay_text(format_pacs_008((11, "1")))
    assert [(row.status, row.is_repeat) for row in report.transactions] == [("settled", False)]
    path = pay_text(format_pacs_008((10, "2")), name="conflict.xml").status_report_path
    assert read_fields(path, "FIToFIPmtStsRpt", "GrpSts", "TxSts", "Cd") == [
        ("RJCT", "RJCT", "AM05")
    ]


def test_a_changed_map_does_not_reject_a_settled_transaction(pay_text, tmp_path):
    text = format_pacs_008((30, "1", "invoice", IBAN))
    path = pay_text(text).status_report_path
    (tmp_path / "map.csv").write_text(ACCOUNT_MAP.replace("1-2", "1-3"))
    for name in ["message.xml", "copy.xml"]:
        assert pay_text(text, name=name).transactions[0].is_repeat
    assert read_fields(path, "TxInfAndSts", "TxSts") == [("ACSC",)]


@pytest.mark.parametrize(("number", "name"), [(31, "message.xml"), (32, "copy.xml")])
def test_a_rejected_transaction_stays_rejected(pay_text, tmp_path, number, name):
    text = format_pacs_008((number, "1", "invoice", IBAN))
    (tmp_path / "map.csv").write_text(ACCOUNT_MAP.replace("1-2", "1-999999"))
    assert pay_text(text).transactions[0].code == "unknown_account"
    (tmp_path / "map.csv").write_text(ACCOUNT_MAP)
    for _ in range(2):
        assert pay_text(text, name=name).transactions[0].code == "unknown_account"


def test_a_rejection_that_the_ledger_cannot_record_is_pending(network, pay_text, tmp_path):
    text = format_pacs_008((39, "1")).replace(BICS[1], BICS[2])
    network.submit_proposal(tmp_path, "suspend", "--bank", 2)
    path = pay_text(text).status_report_path
    (tmp_path / "later").mkdir()
    network.submit_proposal(tmp_path / "later", "reinstate", "--bank", 2)
    assert read_fields(path, "FIToFIPmtStsRpt", "GrpSts", "TxSts", "Cd") == [
        ("PDNG", "PDNG", "AG01")
    ]
    assert pay_text(text).transactions[0].status == "settled"


def test_the_advice_for_a_pending_rejection_is_a_rerun(network, pay_text, tmp_path):
    text, path = format_pacs_008((185, "1")).replace(BICS[1], BICS[2]), tmp_path / "message.xml"
    path.write_text(text)
    command = [os.environ["WULAN_BINARY"], "transfer", "--file", path]
    command += ["--account-map", tmp_path / "map.csv"]
    command += ["--genesis", network.genesis_path, "--key", network.key_path]
    network.submit_proposal(tmp_path, "suspend", "--bank", 2)
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    (tmp_path / "later").mkdir()
    network.submit_proposal(tmp_path / "later", "reinstate", "--bank", 2)
    assert "keep its UETR" in process.stdout
    assert process.returncode == 5
    assert pay_text(text).transactions[0].status == "settled"


def test_a_dry_run_of_another_delivery_reports_a_recorded_rejection(network, pay_text, tmp_path):
    text, path = format_pacs_008((187, "1", "invoice", IBAN)), tmp_path / "copy.xml"
    (tmp_path / "map.csv").write_text(ACCOUNT_MAP.replace("1-2", "1-999999"))
    pay_text(text)
    (tmp_path / "map.csv").write_text(ACCOUNT_MAP)
    path.write_text(text)
    arguments = ["--file", path, "--account-map", tmp_path / "map.csv", "--dry-run"]
    plan = network.run_command("transfer", *arguments, exit_code=3)
    assert plan["payments"][0]["action"] == "reject"


def test_a_key_reads_no_rejection_of_another_account(network, pay_text, tmp_path):
    text, key_path = format_pacs_008((237, "1", "invoice", IBAN)), tmp_path / "desk.key"
    (tmp_path / "map.csv").write_text(ACCOUNT_MAP.replace("1-2", "1-999999"))
    pay_text(text)
    network.run_command("keygen", "--terminal", key_path)
    request = network.run_command("admin", "request-enrolment", "--bank", 0, key_path=key_path)
    options = [request["enrolment"], "--accounts", "0-50", "--read-only"]
    network.run_command("admin", "enrol", *options, key_path=network.directory / "bank-0/admin.key")
    (tmp_path / "map.csv").write_text(ACCOUNT_MAP.replace("0-1", "0-50"))
    (tmp_path / "copy.xml").write_text(text)
    arguments = ["--file", tmp_path / "copy.xml", "--account-map", tmp_path / "map.csv"]
    arguments += ["--tag-key", network.key_path.with_name("tag.key")]
    plan = network.run_command("transfer", *arguments, "--dry-run", key_path=key_path, exit_code=5)
    assert plan["payments"][0]["code"] == "content_not_comparable"


def test_a_rejection_outlasts_other_messages_at_its_path(pay_text, tmp_path):
    messages = [format_pacs_008((number, "1", "invoice", IBAN)) for number in (71, 72, 73)]
    for account_map in (ACCOUNT_MAP.replace("1-2", "1-999999"), ACCOUNT_MAP):
        (tmp_path / "map.csv").write_text(account_map)
        for text in messages:
            assert [item.code for item in pay_text(text).transactions] == ["unknown_account"]


def test_a_postdated_message_is_refused(network, pay_text):
    credit = network.read_credit("1-1")
    with pytest.raises(ValueError, match="in the ledger's future"):
        pay_text(format_pacs_008((84, "1")).replace(f"Dt>{DATE}", "Dt>2999-01-01"))
    assert network.read_credit("1-1") == credit


def test_an_expired_message_is_not_paid(network, pay_text):
    credit = network.read_credit("1-1")
    for old_text, new_text, expected in [
        (f"Dt>{DATE}", "Dt>2025-01-08", ("PDNG", "payment_expired")),
        (
            "<NbOfTxs>",
            "<XpryDtTm>2025-01-08T09:00:00Z</XpryDtTm><NbOfTxs>",
            ("RJCT", "deadline_passed"),
        ),
    ]:
        path = pay_text(format_pacs_008((33, "1")).replace(old_text, new_text)).status_report_path
        assert read_fields(path, "TxInfAndSts", "TxSts", "AddtlInf") == [expected]
    assert network.read_credit("1-1") == credit


def test_a_settled_uetr_with_another_creditor_is_rejected(pay_text):
    text = format_pacs_008((86, "1", "invoice", "FR7630006000011234567890189"))
    assert pay_text(text).transactions[0].status == "settled"
    for old_text, new_text in [
        ("FR7630006000011234567890189", "DE02120300000000202051"),
        (">E86<", ">E87<"),
        ("</RmtInf>", '</RmtInf><SplmtryData><a xmlns="urn:a">1</a></SplmtryData>'),
    ]:
        path = pay_text(text.replace(old_text, new_text)).status_report_path
        assert read_fields(path, "TxInfAndSts", "TxSts", "Cd") == [("RJCT", "AM05")]


def test_the_payee_receives_a_structured_remittance(network, pay_text):
    details = "<Strd><RfrdDocInf><Nb>INV-4711</Nb></RfrdDocInf></Strd>"
    pay_text(format_pacs_008((88, "1")).replace("<Ustrd>invoice</Ustrd>", details))
    start = datetime.datetime.fromtimestamp(0, datetime.UTC)
    statement = network.create_client(1).export_statement("1-1", start=start)
    document = ElementTree.fromstring(statement.list_rows()[-1].remittance)
    assert document.findtext(".//{*}Strd/{*}RfrdDocInf/{*}Nb") == "INV-4711"
    entry = ElementTree.fromstring(statement.to_camt053()).findall(".//{*}Ntry")[-1]
    texts = [entry.findtext(f".//{{*}}{name}") for name in ("EndToEndId", "Ustrd")]
    assert texts == ["E88", "Strd/RfrdDocInf/Nb: INV-4711"]


def test_an_invalid_message_does_not_keep_the_report_of_another(pay_text, tmp_path):
    path = pay_text(format_pacs_008((34, "1"))).status_report_path
    report = path.read_text()
    with pytest.raises(ValueError, match="not an amount"):
        pay_text(format_pacs_008((34, "1"), (35, "1.001")))
    assert not path.exists()
    assert (tmp_path / "message.xml.pacs.002.1.xml").read_text() == report


def test_a_wrong_position_is_blamed_on_its_own_return(pay_text):
    height, index = pay_text(format_pacs_008((36, "5")), name="credit.xml").transactions[0].position
    message = format_pacs_004("R36", 36, "1").replace("<NbOfTxs>1", "<NbOfTxs>2")
    valid = re.search("<TxInf>.*</TxInf>", message, re.DOTALL)[0]
    position = f"<OrgnlClrSysRef>{height}:{index + 77}</OrgnlClrSysRef>"
    wrong = valid.replace("R36", "R37").replace("<Rtrd", position + "<Rtrd")
    with pytest.raises(ValueError, match=f"the credit at {height}:{index + 77}"):
        pay_text(message.replace(valid, valid + wrong), bank=1)


def test_a_return_proves_a_credit_that_a_new_replica_key_signed(tmp_path):
    directory, new_key_path = tmp_path / "cluster", tmp_path / "new.key"
    create_cluster(directory, **GENESIS_PARAMETERS)
    with run_cluster(directory) as network:
        options = ["--bank", 1, "--new-replica-key", new_key_path]
        network.submit_proposal(tmp_path, "replace-keys", *options)
        admin_path = directory / "bank-0/admin.key"
        network.run_command("admin", "confirm", tmp_path / "0.json", key_path=admin_path)
    new_key_path.replace(directory / "bank-1/replica.key")
    (tmp_path / "map.csv").write_text(ACCOUNT_MAP)
    with run_cluster(directory) as network:
        payer, key = network.create_client(), wulan.read_key(directory / "bank-1/terminal.key")
        for number in range(5):
            credit_path, path = tmp_path / f"credit-{number}.xml", tmp_path / f"{number}.xml"
            credit_path.write_text(format_pacs_008((number, "5")))
            report = payer.pay_message(credit_path, account_map=tmp_path / "map.csv")
            height, index = report.transactions[0].position
            position = f"<OrgnlClrSysRef>{height}:{index}</OrgnlClrSysRef>"
            text = format_pacs_004(f"R{number}", number, "1")
            path.write_text(text.replace("<Rtrd", position + "<Rtrd"))
            client = wulan.Client(wulan.Cluster(network.genesis_path.read_text()), key)
            report = client.pay_message(path, account_map=tmp_path / "map.csv")
            assert report.transactions[0].status == "settled", report.error


def test_nothing_is_sent_while_an_earlier_status_report_remains(network, pay_text, tmp_path):
    (tmp_path / "message.xml.pacs.002.xml").mkdir()
    credit = network.read_credit("1-1")
    with pytest.raises(ValueError, match="cannot replace"):
        pay_text(format_pacs_008((15, "1")))
    assert network.read_credit("1-1") == credit


def test_a_return_must_match_its_credit(pay_text):
    height, index = pay_text(format_pacs_008((20, "5")), name="credit.xml").transactions[0].position
    message = format_pacs_004("R20", 20, "3")
    position = f"<OrgnlClrSysRef>{height}:{index}</OrgnlClrSysRef>"
    chain = f"<RtrChain>{format_agent('IntrmyAgt1', 2)}</RtrChain>"
    wrong_copy = '<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">6</IntrBkSttlmAmt></OrgnlTxRef>'
    wrong_amount = '<OrgnlIntrBkSttlmAmt Ccy="EUR">6</OrgnlIntrBkSttlmAmt>'
    for text, expected in [
        (format_pacs_004("R20", 21, "3"), "has 0 credits from bank 0"),
        (message.replace(BICS[0], BICS[2]), "has 0 credits from bank 2"),
        (format_pacs_004("R20", 21, "3").replace("<Rtrd", position + "<Rtrd"), "does not match"),
        (message.replace("<Rtrd", wrong_amount + "<Rtrd"), "it has 500 minor units"),
        (message.replace("</TxInf>", wrong_copy + "</TxInf>"), "it has 500 minor units"),
        (re.sub("<OrgnlUETR>.*", "", message), "none of OrgnlUETR"),
        (message.replace("<Rtrd", "<SttlmTmReq><FrTm>23:00:00</FrTm></SttlmTmReq><Rtrd"), "FrTm"),
        (message.replace("<Rtrd", chain + "<Rtrd"), "it has RtrChain/IntrmyAgt"),
        (message.replace("</NbOfTxs>", "</NbOfTxs><GrpRtr>true</GrpRtr>"), "GrpRtr"),
        (message.replace("closed", "x" * 130_697), "does not fit this return"),
    ]:
        with pytest.raises(ValueError, match=expected):
            pay_text(text, bank=1)
    message = re.sub("<OrgnlUETR>.*", position, message)
    (first,) = pay_text(message, bank=1).transactions
    (repeat,) = pay_text(message, bank=1, name="copy.xml").transactions
    assert (first.status, repeat.is_repeat, repeat.position) == ("settled", True, first.position)
    for text, expected in [
        (message.replace("AC04", "AM05"), "reference_conflict"),
        (format_pacs_004("R21", 20, "2.01"), "return_exceeds_original"),
    ]:
        report = pay_text(text, bank=1, name=f"{expected}.xml")
        assert report.transactions[0].code == expected
        assert read_fields(report.status_report_path, "TxInfAndSts", "TxSts") == [("RJCT",)]


def test_a_statement_has_every_kind_of_row_and_any_text(network, tmp_path):
    client, start = network.create_client(3), datetime.datetime.fromtimestamp(0, datetime.UTC)
    for request in [
        client.sign_transfer("3-1", "3-2", 1, b"\xff\x00", reference="<&>" * 12),
        client.sign_transfer("3-1", "2-1", 2, "\x01" + "é" * 140 + "\r\n]]>"),
    ]:
        assert client.submit_request(request).status == "settled"
    network.submit_proposal(tmp_path, "issue", "--account", "3-1", "--amount", 9)
    path = tmp_path / "statement.xml"
    path.write_bytes(client.export_statement(3, start=start).to_camt053().encode())
    assert read_fields(path, "Ntry", "CdtDbtInd", "Amt", "AddtlTxInf", "Prtry/Cd") == [
        ("DBIT", "0.01", "<&>" * 12, None),
        ("CRDT", "0.01", "<&>" * 12, None),
        ("DBIT", "0.02", None, None),
        ("CRDT", "0.09", None, "ISSUE"),
    ]
    lines = [element.text for element in ElementTree.parse(path).iterfind(".//{*}Ustrd")]
    assert lines == ["hex:ff00", "hex:ff00", "\ufffd" + "é" * 139, "é", "]]>"]


def test_the_creation_time_has_no_effect(pay_text):
    for number, creation_time in enumerate(["2001-01-01T00:00:00", "9999-12-31T00:00:00Z"], 76):
        text = format_pacs_008((number, "1")).replace(CREATION_TIME, creation_time)
        assert pay_text(text).transactions[0].status == "settled"
