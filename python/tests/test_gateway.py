"""The gateways of a testnet, as two hubs use them."""

import concurrent.futures
import json
import os
import re
import signal
import ssl
import subprocess
from pathlib import Path
from xml.etree import ElementTree

import pytest
from hub import Hub, format_followup, run_gateway, run_gateway_process, start_gateway
from identities import write_identity
from iso_messages import (
    BICS,
    IBAN,
    create_uetr,
    format_message,
    format_pacs_004,
    format_pacs_008,
    format_transfer,
)
from local_cluster import TEST_TIMEOUT_S, create_cluster, run_cluster, wait_until

ROOT = Path(__file__).parents[2]
ENQUIRY, ANSWER = "pacs.028.001.03", "pacs.002.001.10"
RECALL, RECALL_ANSWER = "camt.056.001.08", "camt.029.001.09"


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    """Bank 2 accepts its credits first."""
    with run_cluster(tmp_path_factory.mktemp("cluster"), has_gateways=True) as cluster:
        require_acceptance(cluster, 2)
        yield cluster


@pytest.fixture(scope="module")
def hubs(network):
    return [Hub(url) for url in network.gateway_urls]


def require_acceptance(network, bank, *options):
    admin_path = network.directory / f"bank-{bank}/admin.key"
    network.run_command("admin", "require-acceptance", *options, key_path=admin_path)


def format_bulk(*transactions):
    return format_message("pacs.008.001.08", "FIToFICstmrCdtTrf", transactions)


def test_the_readme_pays_once_and_the_payee_gets_the_whole_transaction(network, hubs, tmp_path):
    commands = re.search(r"```sh\n(sed [^`]*)```", (ROOT / "README.md").read_text())[1]
    environment = {f"WULAN_GATEWAY_{bank}": network.gateway_urls[bank] for bank in (0, 1)}
    environment["TMPDIR"] = str(tmp_path)
    credit = network.read_credit("1-5")
    for _ in range(2):
        output = subprocess.check_output(
            "\n".join(commands.splitlines()[:2]), shell=True, cwd=ROOT, env=os.environ | environment
        )
        assert b"<TxSts>ACSC</TxSts>" in output
    assert network.read_credit("1-5") == credit + 1250
    event = hubs[1].find_event("payment", "INV-4711")
    names = ["from", "from-agent", "to", "amount", "content"]
    assert [event.get(name) for name in names] == ["0-5", BICS[0], "1-5", "12.50", "message"]
    text = (ROOT / "examples/payment.xml").read_text()
    date = event.findtext(".//{*}IntrBkSttlmDt")
    original = ElementTree.fromstring(text.replace("TODAY", date))
    list_values = lambda root: [(own.tag, own.attrib, (own.text or "").strip()) for own in root]  # noqa: E731
    assert list_values(event[0].iter()) == list_values(original.iter())


def test_the_java_example_pays_accepts_and_receives(network, tmp_path):
    source = tmp_path / "Hub.java"
    source.write_text((ROOT / "examples/Hub.java").read_text().replace(BICS[1], BICS[2]))
    command = ["java", source, network.gateway_urls[0], network.gateway_urls[2]]
    assert subprocess.check_output(command, text=True, timeout=TEST_TIMEOUT_S).splitlines() == [
        "accepted: ACSC",
        f"received: 12.50 EUR from Example Buyer for {IBAN}",
        "paid: ACSC",
    ]


def test_each_transaction_has_its_own_status(network, hubs):
    edits = [
        ("", "", "ACSC"),
        (BICS[1], "ZZZZUS33", "RJCT RC01"),
        (BICS[0], BICS[2], "RJCT AG01"),
        (BICS[1], BICS[0], "RJCT AG01"),
        ("EUR", "USD", "RJCT AM03"),
        (">1<", ">1.001<", "RJCT AM12"),
        (">1<", ">0<", "RJCT AM01"),
        (">1<", ">9000000<", "RJCT AM04"),
        (IBAN, IBAN[:-1] + "7", "RJCT AC01"),
        ("<Dbtr>", "<PmtCond/><Dbtr>", "RJCT CH17"),
        ("<Dbtr>", "<IntrBkSttlmDt>soon</IntrBkSttlmDt><Dbtr>", "RJCT DT01"),
        ("invoice", "invoice 2", "ACSC"),
        (f"<UETR>{create_uetr(112)}</UETR>", "", "RJCT CH21"),
        (f"<UETR>{create_uetr(113)}</UETR>", "<TxId>T-113</TxId>", "ACSC"),
        ("invoice", "x" * 140_000, "RJCT FF01"),
    ]
    transactions = [
        format_transfer(number, "1", "invoice", IBAN).replace(old_text, new_text)
        for number, (old_text, new_text, _) in enumerate(edits, 100)
    ]
    credit = network.read_credit("1-5")
    for _ in range(2):
        assert hubs[0].read_statuses(format_bulk(*transactions)) == [edit[2] for edit in edits]
    assert network.read_credit("1-5") == credit + 300
    assert hubs[1].find_event("payment", "T-113").findtext(".//{*}NbOfTxs") == "1"


def test_no_copy_of_a_settled_transaction_is_rejected(hubs):
    transaction = format_transfer(119, "1")
    assert hubs[0].read_statuses(format_bulk(transaction, transaction)) == ["ACSC"] * 2
    for old_text, new_text, expected in [
        ("<Dbtr>", "<IntrBkSttlmDt>soon</IntrBkSttlmDt><Dbtr>", "ACSC"),
        (">1<", ">2<", "RJCT AM05"),
        ("EUR", "USD", "RJCT AM05"),
    ]:
        message = format_bulk(transaction.replace(old_text, new_text))
        assert hubs[0].read_statuses(message) == [expected]


def test_a_fault_of_the_group_gives_no_transaction_a_status(network, hubs):
    message, credit = format_pacs_008((120, "1"), (121, "2")), network.read_credit("1-5")
    for old_text, new_text, code in [
        ("<NbOfTxs>2", "<NbOfTxs>1", "AM18"),
        (">3<", ">4<", "AM10"),
        ("CLRG", "INDA", "CH17"),
    ]:
        report = ElementTree.parse(
            hubs[0].send_call("/messages", message.replace(old_text, new_text))
        )
        texts = [report.findtext(f".//{{*}}{name}") for name in ("GrpSts", "Cd", "TxSts")]
        assert texts == ["RJCT", code, None]
    assert hubs[0].read_statuses(message.replace("EUR", "USD")) == ["RJCT AM03"] * 2
    assert network.read_credit("1-5") == credit


def test_an_unreadable_message_gets_admi_002_and_pays_nothing(network, hubs):
    message, credit = format_pacs_008((122, "1"), (123, "2")), network.read_credit("1-5")
    for body, headers, status, cause in [
        (message.replace("</Document>", ""), {}, 400, "truncated"),
        (message.replace("CLRG", "INDA")[:-5], {}, 400, "invalid XML"),
        (message.replace("pacs.008", "pain.001"), {}, 400, "pain.001"),
        (message.replace("<Nm>Debtor</Nm>", '<a"b"/>'), {}, 400, "not an XML name"),
        (message.encode("utf-16"), {}, 400, "UTF-8"),
        ("", {}, 400, "no element Document"),
        (format_bulk(*["<CdtTrfTxInf/>"] * 10_001), {}, 400, "more than 10000"),
        (" " * (32 * 2**20 + 1), {}, 413, "exceeds"),
        (message, {"Origin": "http://page.example"}, 403, "Origin"),
        (message, {"Host": "page.example"}, 403, "Host"),
    ]:
        with hubs[0].send_call("/messages", body, **headers) as response:
            root = ElementTree.parse(response).getroot()
            assert (response.status, "admi.002" in root.tag) == (status, True)
            assert cause in root.findtext(".//{*}RsnDesc")
    assert network.read_credit("1-5") == credit


@pytest.mark.parametrize(
    ("path", "body", "status", "methods"),
    [("/message", "", 404, None), ("/messages", None, 405, "POST")],
)
def test_an_unknown_path_or_method_gets_admi_002(hubs, path, body, status, methods):
    with hubs[0].send_call(path, body) as response:
        assert (response.status, response.headers["Allow"]) == (status, methods)
        assert "admi.002" in ElementTree.parse(response).getroot().tag


def test_a_changed_directory_changes_no_status(network, hubs, tmp_path):
    member = (
        "<ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>011000015</MmbId></ClrSysMmbId>"
    )
    first, second, third = (
        format_pacs_008((number, "1")).replace(f"<BICFI>{BICS[1]}</BICFI>", member)
        for number in (130, 131, 132)
    )
    assert hubs[0].read_statuses(first) == ["RJCT RC01"]
    network.submit_proposal(tmp_path, "agents", "--set", "USABA:011000015=1-7")
    assert hubs[0].read_statuses(second) + hubs[0].read_statuses(first) == ["ACSC", "RJCT RC01"]
    (tmp_path / "later").mkdir()
    network.submit_proposal(tmp_path / "later", "agents", "--remove", "USABA:011000015")
    with run_gateway(network) as url:
        assert Hub(url).read_statuses(second) + Hub(url).read_statuses(third) == [
            "ACSC",
            "RJCT RC01",
        ]
    assert network.read_credit("1-7") == 100


def test_a_file_and_the_gateway_pay_one_transaction(network, hubs, tmp_path):
    transaction = re.sub(r"<(Dbtr|Cdtr)>.*?</\1>|(?<=Dbtr|Cdtr)Agt", "", format_transfer(140, "3"))
    message = format_message("pacs.009.001.08", "FICdtTrf", [transaction])
    (tmp_path / "message.xml").write_text(message)
    network.run_command("transfer", "--file", tmp_path / "message.xml")
    event = hubs[1].find_event("payment", create_uetr(140))
    assert (event.get("content"), "pacs.009" in event[0].tag) == ("message", True)
    assert hubs[0].post_message(message)[0].findtext("{*}ClrSysRef") == event.get("position")


def test_a_message_of_another_payment_is_only_text(network, hubs):
    assert hubs[0].read_statuses(format_pacs_008((150, "900"))) == ["ACSC"]
    lines = hubs[1].send_call("/events")
    line = next(line for line in map(bytes.decode, lines) if create_uetr(150) in line)
    lines.close()
    forgery = re.search("<Document.*</Document>", line)[0].replace(*map(create_uetr, (150, 151)))
    client = network.create_client(3)
    forgery = forgery.replace(BICS[0], "DDDDITMM")
    supplement = "<SplmtryData><xml:a/></SplmtryData></CdtTrfTxInf>"
    for number, amount, text in [
        (151, 1, forgery),
        (152, 90_000, forgery),
        (153, 1, "\n\nid: 1:1"),
        (154, 90_000, forgery.replace("DDDDITMM", BICS[0]).replace(*map(create_uetr, (151, 154)))),
        (
            155,
            90_000,
            forgery.replace("</CdtTrfTxInf>", supplement).replace(*map(create_uetr, (151, 155))),
        ),
    ]:
        request = client.sign_transfer("3-1", "1-5", amount, text, reference=create_uetr(number))
        assert client.submit_request(request).status == "settled"
        event = hubs[1].find_event("payment", f'reference="{create_uetr(number)}"')
        assert event.get("content") == "substitute"
        assert event.findtext(".//{*}IntrBkSttlmAmt") == f"{amount / 100:.2f}"
        assert "".join(own.text for own in event.iterfind(".//{*}Ustrd")) == text


def test_any_text_and_supplement_reach_the_payee_on_one_line(hubs):
    supplement = (
        '<SplmtryData><Envlp><p:a xmlns:p="urn:a" p:b="&quot;" c="d">1</p:a></Envlp></SplmtryData>'
    )
    message = format_pacs_008((160, "1", "é&#13;\n\u2028 &lt;/Ustrd&gt;"), (161, "7"))
    hubs[0].post_message(message.replace("</RmtInf>", "</RmtInf>" + supplement))
    event = hubs[1].find_event("payment", create_uetr(160))
    assert event.findtext(".//{*}Ustrd") == "é\r\n\u2028 </Ustrd>"
    assert event.find(".//{urn:a}a").attrib == {"{urn:a}b": '"', "c": "d"}
    assert event.find(".//{*}TtlIntrBkSttlmAmt") is None


def test_a_stream_resumes_after_its_cursor(hubs):
    hubs[0].post_message(format_pacs_008((170, "1")))
    cursor = hubs[1].find_event("payment", create_uetr(170)).get("id")
    hubs[0].post_message(format_pacs_008((171, "1")))
    for events in (
        hubs[1].stream_events(f"?after={cursor}"),
        hubs[1].stream_events("?after=0:0", Last_Event_ID=cursor),
    ):
        assert next(events).get("reference") == create_uetr(171)
    for query in ("?after=17", f"?start={cursor}"):
        with hubs[1].send_call(f"/events{query}") as response:
            assert response.status == 400


def test_an_enquiry_answers_both_banks_and_pays_nothing(hubs):
    hubs[0].post_message(format_pacs_008((180, "1"), (181, "9000000")))
    for bank, number, payer, expected in [
        (0, 180, None, "ACSC"),
        (0, 181, 0, "RJCT AM04"),
        (0, 182, None, "PDNG NOOR"),
        (1, 180, 0, "ACSC"),
        (1, 180, None, "PDNG NOOR"),
        (1, 180, 2, "PDNG NOOR"),
        (1, 181, 0, "PDNG NOOR"),
        (3, 180, 0, "PDNG NOOR"),
    ]:
        assert hubs[bank].read_statuses(format_followup(ENQUIRY, number, payer=payer)) == [expected]
    invalid = format_followup(ENQUIRY, 180, payer=0).replace(BICS[0], "ZZZZUS33")
    assert hubs[0].read_statuses(invalid) == ["PDNG RC01"]


def test_a_recall_is_declined_and_then_followed_by_a_return(network, hubs):
    hubs[0].post_message(format_pacs_008((190, "5")))
    reason = "<CxlRsnInf><Rsn><Cd>DUPL</Cd></Rsn></CxlRsnInf>"
    assert hubs[0].read_statuses(format_followup(RECALL, 191)) == ["PDNG NOOR"]
    for _ in range(2):
        assert hubs[0].read_statuses(format_followup(RECALL, 190, reason)) == ["ACTC"]
    recall = hubs[1].find_event("recall", create_uetr(190))
    assert recall.findtext(".//{*}Undrlyg/{*}TxInf/{*}CxlRsnInf//{*}Cd") == "DUPL"
    assert hubs[1].read_statuses(format_followup(RECALL_ANSWER, 190, payer=0)) == ["ACTC"]
    assert hubs[0].find_event("recall-answer", create_uetr(190)).findtext(".//{*}Conf") == "RJCR"
    credit = network.read_credit("0-5")
    for message, expected in [
        (format_pacs_004("R190", 190, "3"), "ACSC"),
        (format_pacs_004("R191", 191, "1"), "PDNG NOOR"),
        (format_pacs_004("R192", 190, "3"), "RJCT AM09"),
        (format_pacs_004("", 190, "2").replace("<RtrId></RtrId>", ""), "ACSC"),
    ] * 2:
        assert hubs[1].read_statuses(message) == [expected]
    assert network.read_credit("0-5") == credit + 500
    for event in (hubs[0].find_event("return", text) for text in ("R190", 'amount="2.00"')):
        values = [event.get(name) for name in ("content", "original-reference", "reason")]
        assert values == ["message", create_uetr(190), "AC04"]
    hubs[0].post_message(format_pacs_008((193, "1")))
    assert next(hubs[1].stream_events(f"?after={recall.get('id')}")).get("type") == "payment"


@pytest.mark.parametrize(
    ("number", "answer", "expected", "event_type"),
    [
        (200, "<TxSts>ACWP</TxSts>", "ACSC", "payment"),
        (
            201,
            "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>",
            "RJCT AC04",
            "release",
        ),
    ],
)
def test_the_payees_first_answer_is_final(hubs, number, answer, expected, event_type):
    message = format_pacs_008((number, "1")).replace(BICS[1], BICS[2])
    enquiry = format_followup(ENQUIRY, number, payer=0)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        statuses = executor.submit(hubs[0].read_statuses, message)
        assert hubs[2].find_event("reservation", create_uetr(number)).findtext(".//{*}Nm")
        wait_until(lambda: hubs[0].read_statuses(enquiry) == ["PDNG"])
        assert hubs[2].read_statuses(enquiry) == ["PDNG"]
        misplaced = format_followup(ANSWER, number, answer + "<ClrSysRef>1:0</ClrSysRef>")
        assert hubs[2].read_statuses(misplaced) == ["PDNG NOOR"]
        assert hubs[2].read_statuses(format_followup(ANSWER, number, answer, 0)) == [expected]
        assert statuses.result() == [expected]
    for hub, text in [
        (hubs[0], message),
        (hubs[0], enquiry),
        (hubs[2], enquiry),
        (hubs[2], format_followup(ANSWER, number, "<TxSts>ACCP</TxSts>", 0)),
        (hubs[2], format_followup(ANSWER, number, "<TxSts>RJCT</TxSts>", 0)),
    ]:
        assert hub.read_statuses(text) == [expected]
    assert hubs[2].find_event(event_type, create_uetr(number)).get("content") == "message"


def test_an_answer_reaches_only_the_payment_of_its_payer(network, hubs):
    message = format_pacs_008((205, "1")).replace(BICS[1], BICS[2])
    acceptance = "<TxSts>ACCP</TxSts>"
    with concurrent.futures.ThreadPoolExecutor() as executor:
        first = executor.submit(hubs[0].read_statuses, message)
        position = hubs[2].find_event("reservation", create_uetr(205)).get("position")
        second = executor.submit(hubs[1].read_statuses, message.replace(BICS[0], BICS[1]))
        assert next(hubs[2].stream_events(f"?after={position}")).get("from") == "1-5"
        assert hubs[2].read_statuses(format_followup(ANSWER, 205, acceptance)) == ["PDNG CH21"]
        # This gateway has sent no event, so it reads the position from the ledger.
        with run_gateway(network, bank=2) as url:
            answer = format_followup(ANSWER, 205, f"{acceptance}<ClrSysRef>{position}</ClrSysRef>")
            assert Hub(url).read_statuses(answer) == ["ACSC"]
        hubs[2].post_message(format_followup(ANSWER, 205, "<TxSts>RJCT</TxSts>", payer=1))
        assert first.result() + second.result() == ["ACSC", "RJCT MS03"]


def test_an_unanswered_reservation_times_out(network, hubs):
    require_acceptance(network, 3, "--within", 1)
    message = format_pacs_008((210, "1")).replace(BICS[1], "DDDDITMM")
    assert hubs[0].read_statuses(message) == ["RJCT AB05"]
    assert hubs[3].find_event("release", create_uetr(210)).get("reason") == "AB05"


def test_a_hub_sees_its_liquidity_and_the_end_of_the_day(network, hubs, tmp_path):
    admin_path = network.directory / "bank-3/admin.key"
    network.run_command("admin", "set-alerts", "--ceiling", "3-9=100000000", key_path=admin_path)
    balance = int(json.load(hubs[3].send_call("/liquidity"))["balance"])
    network.submit_proposal(tmp_path, "issue", "--account", "3-9", "--amount", 9)
    assert hubs[3].find_event("funding", "3-9").get("amount") == "0.09"
    alert = hubs[3].find_event("alert", "3-9")
    assert [alert.get(name) for name in ("rule", "raised")] == ["ceiling", "true"]
    metrics = hubs[3].send_call("/metrics").read().decode()
    assert float(re.search(r"\nwulan_gateway_balance (.*)", metrics)[1]) == balance + 9
    (tmp_path / "later").mkdir()
    network.submit_proposal(tmp_path / "later", "close-day", "--day", 1)
    assert hubs[3].find_event("close", "").get("day") == "1"


def test_overload_is_refused_without_an_effect(network, hubs):
    reserved = format_pacs_008((220, "1")).replace(BICS[1], BICS[2])
    with (
        run_gateway(network, "--without-tls", "--max-transactions", 1) as url,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        statuses = executor.submit(Hub(url).read_statuses, reserved)
        hubs[2].find_event("reservation", create_uetr(220))
        with Hub(url).send_call("/messages", format_pacs_008((221, "1"))) as response:
            assert (response.status, response.getheader("Retry-After")) == (429, "1")
        hubs[2].post_message(format_followup(ANSWER, 220, "<TxSts>ACCP</TxSts>", 0))
        assert statuses.result() == ["ACSC"]
    assert hubs[0].read_statuses(format_followup(ENQUIRY, 221)) == ["PDNG NOOR"]


def test_without_encryption_no_name_reaches_the_ledger(tmp_path):
    create_cluster(tmp_path, is_encrypted=False, currency={"code": "EUR", "exponent": 2})
    with run_cluster(tmp_path, has_gateways=True) as network:
        path = tmp_path / "message.xml"
        path.write_text(format_pacs_008((1, "1")))
        with Hub(network.gateway_urls[0]).send_call("/messages", path.read_text()) as response:
            assert (response.status, b"require-encryption" in response.read()) == (503, True)
        network.run_command("transfer", "--file", path)
        pages = network.create_client(0).stream_feed(0, follow=False)
        assert [row.remittance for page in pages for row in page.rows] == [b"invoice"]


def test_only_a_hub_with_a_certificate_can_call(network, tmp_path):
    server, hub, other = (write_identity(tmp_path / f"{n}.pem") for n in ("server", "hub", "other"))
    options = [
        "--tls-certificate",
        server,
        "--tls-key",
        server,
        "--client-ca",
        hub,
        "--any-client-name",
    ]
    with run_gateway(network, *options) as url:
        for identity in (None, other, hub):
            context = ssl.create_default_context(cafile=server)
            if identity:
                context.load_cert_chain(identity)
            if identity == hub:
                assert Hub(url, context).read_statuses(format_pacs_008((230, "1"))) == ["ACSC"]
            else:
                with pytest.raises(OSError):
                    Hub(url, context).read_statuses(format_pacs_008((230, "2")))


def test_sighup_replaces_the_authority_of_the_hubs(network, tmp_path):
    server, old, new = (write_identity(tmp_path / f"{n}.pem") for n in ("server", "old", "new"))
    authority_path = tmp_path / "authority.pem"
    authority_path.write_text(old.read_text())
    options = [
        "--tls-certificate",
        server,
        "--tls-key",
        server,
        "--client-ca",
        authority_path,
        "--any-client-name",
    ]
    with run_gateway_process(network, *options) as (url, gateway):

        def is_admitted(identity):
            context = ssl.create_default_context(cafile=server)
            context.load_cert_chain(identity)
            try:
                with Hub(url, context).send_call("/openapi.yaml") as response:
                    return response.status == 200
            except OSError:
                return False

        assert (is_admitted(old), is_admitted(new)) == (True, False)
        authority_path.write_text(new.read_text())
        gateway.send_signal(signal.SIGHUP)
        wait_until(lambda: is_admitted(new))
        assert not is_admitted(old)


def test_a_gateway_with_unsafe_or_unusable_options_ends(network, tmp_path, capfd):
    (tmp_path / "terminal.key").touch(0o600)
    (tmp_path / "terminal.key").write_text(network.key_path.read_text())
    for key_path, options, expected in [
        (network.key_path, ["--bank", 0], "--without-tls"),
        (network.key_path, ["--tls-certificate", "a", "--tls-key", "b"], "--client-ca"),
        (
            network.key_path,
            ["--tls-certificate", "a", "--tls-key", "b", "--client-ca", "c"],
            "--client-name",
        ),
        (network.key_path, ["--without-tls", "--bank", 1], "another bank"),
        (tmp_path / "terminal.key", [], "reading key"),
    ]:
        assert start_gateway(network, key_path, 0, *options).wait(TEST_TIMEOUT_S) != 0
        assert expected in capfd.readouterr().err
    command = network.create_command("gateway", "--without-tls", "--listen", "0.0.0.0:0")
    assert b"needs TLS" in subprocess.run(command, capture_output=True, check=False).stdout
