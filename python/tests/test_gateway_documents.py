"""Whatever a gateway passes on as a message reads, to another XML parser, as what has settled."""

import copy
import random
import time
from xml.etree import ElementTree

import pytest
from hub import Hub, run_gateway
from iso_messages import BICS, create_uetr, format_agent, format_pacs_008
from local_cluster import run_cluster

NAMESPACE = "urn:iso:std:iso:20022:tech:xsd:"
SENDER, RECEIVER, OTHER_BANK = 2, 1, 0
MUTATION_COUNT, RESTRUCTURE_COUNT = 300, 1_000
KINDS = ["payment", "bank payment", "return", "recall", "answer"]
AGENT_NAMES = ["InstgAgt", "DbtrAgt", "CdtrAgt", "Dbtr", "Assgnr"]
AMOUNT_NAMES = ["IntrBkSttlmAmt", "OrgnlIntrBkSttlmAmt", "RtrdIntrBkSttlmAmt"]
AMOUNT = '<{0} Ccy="EUR">0.01</{0}>'
HEADER = "<GrpHdr><MsgId>M</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr>"
# The bound on a gateway's delay, while the cluster answers.
DIRECTORY_DELAY_S = 5


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), has_gateways=True) as cluster:
        yield cluster


def format_document(kind, uetr):
    """Return a valid message from SENDER to RECEIVER over one cent."""
    sender, receiver = (format_agent("Agt", bank) for bank in (SENDER, RECEIVER))
    assignment = (
        f"<Assgnmt><Id>A</Id><Assgnr>{sender}</Assgnr><Assgne>{receiver}</Assgne></Assgnmt>"
    )
    payer, payee = (RECEIVER, SENDER) if kind in ("return", "answer") else (SENDER, RECEIVER)
    agents = format_agent("DbtrAgt", payer) + format_agent("CdtrAgt", payee)
    payment = f"<PmtId><UETR>{uetr}</UETR></PmtId>{AMOUNT.format('IntrBkSttlmAmt')}"
    original, parties = f"<OrgnlUETR>{uetr}</OrgnlUETR>", f"<OrgnlTxRef>{agents}</OrgnlTxRef>"
    definition, root_name, content = {
        "payment": (
            "pacs.008.001.08",
            "FIToFICstmrCdtTrf",
            f"{HEADER}<CdtTrfTxInf>{payment}{format_agent('InstgAgt', SENDER)}{agents}"
            "<RmtInf><Ustrd>text</Ustrd></RmtInf></CdtTrfTxInf>",
        ),
        "bank payment": (
            "pacs.009.001.08",
            "FICdtTrf",
            f"{HEADER}<CdtTrfTxInf>{payment}{format_agent('Dbtr', SENDER)}"
            f"{format_agent('Cdtr', RECEIVER)}</CdtTrfTxInf>",
        ),
        "return": (
            "pacs.004.001.09",
            "PmtRtr",
            f"{HEADER}<TxInf><RtrId>{uetr[-12:]}</RtrId>{original}"
            f"{AMOUNT.format('OrgnlIntrBkSttlmAmt')}{AMOUNT.format('RtrdIntrBkSttlmAmt')}"
            f"<RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf>{parties}</TxInf>",
        ),
        "recall": (
            "camt.056.001.08",
            "FIToFIPmtCxlReq",
            f"{assignment}<Undrlyg><TxInf>{original}{parties}</TxInf></Undrlyg>",
        ),
        "answer": (
            "camt.029.001.09",
            "RsltnOfInvstgtn",
            f"{assignment}<CxlDtls><TxInfAndSts>{original}{parties}</TxInfAndSts></CxlDtls>",
        ),
    }[kind]
    root = f"<{root_name}>{content}</{root_name}>"
    return f'<Document xmlns="{NAMESPACE}{definition}">{root}</Document>'


def read_values(document, kind):
    """Return the text content of the first element with each checked name, or of its BIC.

    The receiving side's agents may be other banks, so return the names of their parents.
    """
    names = {
        "payment": ["UETR", "IntrBkSttlmAmt", "InstgAgt", "DbtrAgt", "CdtrAgt"],
        "bank payment": ["UETR", "IntrBkSttlmAmt", "Dbtr", "Cdtr"],
        "return": ["RtrId", "OrgnlUETR", "OrgnlIntrBkSttlmAmt", "RtrdIntrBkSttlmAmt"],
    }.get(kind, ["Assgnr", "Assgne"])
    names += [] if "payment" in kind else ["DbtrAgt", "CdtrAgt"]
    receiving_names = ["Assgne", "Cdtr", "DbtrAgt" if kind in ("return", "answer") else "CdtrAgt"]
    parent_tags = {child: parent.tag for parent in document.iter() for child in parent}
    elements = {name: document.find(f".//{{*}}{name}") for name in names}
    return [
        parent_tags[own]
        if name in receiving_names
        else "".join(next(own.iterfind(".//{*}BICFI"), own).itertext())
        for name, own in elements.items()
    ]


def mutate_document(text, generator):
    """Put a false value into an element, into a new child of it, or into a copy anywhere."""
    document = ElementTree.fromstring(text.replace(" xmlns=", " namespace="))
    elements = list(document.iter())[2:]
    original = generator.choice(elements)
    element = generator.choice([original, copy.deepcopy(original), copy.deepcopy(original)])
    leaf = generator.choice([own for own in element.iter() if not len(own)])
    value = {"Amt": "1000000.00", "CFI": BICS[OTHER_BANK]}.get(leaf.tag[-3:], create_uetr(0))
    leaf.text = None
    (ElementTree.SubElement(leaf, "a") if generator.random() < 0.4 else leaf).text = value
    if element is not original:
        parent = next(own for own in document.iter() if original in own)
        parent = generator.choice([parent, generator.choice([own for own in elements if len(own)])])
        parent.insert(generator.randint(0, len(parent)), element)
    return ElementTree.tostring(document, "unicode").replace(" namespace=", " xmlns=")


def send_documents(network, kind, documents):
    """Send each document, by its UETR, and return the position of each."""
    client, (source, target) = network.create_client(SENDER), (f"{SENDER}-5", f"{RECEIVER}-5")
    if kind == "return":
        payer = network.create_client(RECEIVER)
        credits = [payer.sign_transfer(target, source, 1, reference=uetr) for uetr in documents]
        receipts = [result.receipt for result in payer.submit_requests(credits)]
        requests = [
            client.sign_return(receipt, reason="AC04", reference=uetr[-12:], remittance=text)
            for receipt, (uetr, text) in zip(receipts, documents.items(), strict=True)
        ]
    elif "payment" in kind:
        requests = [
            client.sign_transfer(source, target, 1, text, reference=uetr)
            for uetr, text in documents.items()
        ]
    else:
        requests = [
            client.sign_recall(source, target, 1, text, reference=uetr, is_answer=kind == "answer")
            for uetr, text in documents.items()
        ]
    return ["{}:{}".format(*own.receipt.position) for own in client.submit_requests(requests)]


@pytest.mark.parametrize(("seed", "kind"), list(enumerate(KINDS, 1)))
def test_a_mutated_message_has_the_values_of_the_ledger_or_is_substituted(network, seed, kind):
    generator = random.Random(seed)
    uetrs = [create_uetr(1_000 * seed + number) for number in range(MUTATION_COUNT)]
    documents = {uetr: mutate_document(format_document(kind, uetr), generator) for uetr in uetrs}
    documents[uetrs[0]] = format_document(kind, uetrs[0])
    pending = dict(zip(send_documents(network, kind, documents), uetrs, strict=True))
    events = Hub(network.gateway_urls[RECEIVER]).stream_events()
    while pending:
        event = next(events)
        uetr = pending.pop(event.get("position"), None)
        assert uetr != uetrs[0] or event.get("content") == "message"
        if uetr and event.get("content") == "message":
            expected = read_values(ElementTree.fromstring(format_document(kind, uetr)), kind)
            assert read_values(event[0], kind) == expected, documents[uetr]


def restructure_document(text, generator):
    """Apply up to three changes: delete, move, nest or add an element, or change a currency."""
    document = ElementTree.fromstring(text.replace(" xmlns=", " namespace="))
    false_elements = [
        *(format_agent(name, bank) for name in AGENT_NAMES for bank in (SENDER, OTHER_BANK)),
        *(f"<{name}><X>.</X></{name}>" for name in AGENT_NAMES),
        *(AMOUNT.format(name).replace("0.01", "9") for name in AMOUNT_NAMES),
        *(f"<{name}>{create_uetr(0)}</{name}>" for name in ("UETR", "OrgnlUETR", "RtrId")),
        *(f"<{name}>1:0</{name}>" for name in ("TxId", "OrgnlTxId", "OrgnlClrSysRef")),
    ]
    for _ in range(generator.randint(1, 3)):
        parents = [own for own in document[0].iter() if len(own)]
        parent, target = generator.choice(parents), generator.choice(parents)
        element = generator.choice(parent)
        match generator.choice(["delete", "move", "nest", "add", "add", "add nested", "currency"]):
            case "delete" if parent is not document[0]:
                parent.remove(element)
            case "move" if target not in element.iter():
                parent.remove(element)
                target.insert(generator.randint(0, len(target)), element)
            case "nest" if parent is not document[0]:
                parent.remove(element)
                ElementTree.SubElement(parent, "SplmtryData").append(element)
            case "currency":
                generator.choice(document.findall(".//*[@Ccy]") or [element]).set("Ccy", "USD")
            case change:
                added = generator.choice(false_elements)
                added = f"<SplmtryData>{added}</SplmtryData>" if change == "add nested" else added
                target.insert(generator.randint(0, len(target)), ElementTree.fromstring(added))
    return ElementTree.tostring(document, "unicode").replace(" namespace=", " xmlns=")


def check_event(event, kind):
    """Compare the first element of each name with the attributes that the ledger has verified."""

    def read_value(name):
        element = event.find(f".//{{*}}{name}")
        return None if element is None else ("".join(element.itertext()), element.get("Ccy"))

    def has_bic(name, bank):
        return BICS[bank] in (read_value(name) or [""])[0]

    amount = (event.get("amount"), event.get("currency"))
    if "payment" in kind:
        assert read_value("IntrBkSttlmAmt") == amount
        assert (read_value("UETR") or read_value("TxId"))[0] == event.get("reference")
    elif kind == "return":
        assert read_value("RtrdIntrBkSttlmAmt") == amount
        assert read_value("RtrId")[0] == event.get("reference")
        original = read_value("OrgnlUETR") or read_value("OrgnlTxId")
        assert original[0] == event.get("original-reference")
        assert read_value("OrgnlClrSysRef") in [None, (event.get("original"), None)]
        # Each return is of its whole credit.
        assert {read_value("OrgnlIntrBkSttlmAmt"), read_value("IntrBkSttlmAmt")} <= {amount, None}
    names = ["InstgAgt", "CdtrAgt" if kind in ("return", "answer") else "DbtrAgt"]
    names += ["Assgnr"] * (kind in ("recall", "answer"))
    names += ["Dbtr"] * (kind == "bank payment" and not has_bic("DbtrAgt", SENDER))
    assert event.get("from") == f"{SENDER}-5"
    assert not any(has_bic(name, bank) for name in names for bank in (RECEIVER, OTHER_BANK))


@pytest.mark.parametrize("id_name", ["UETR", "TxId"])
@pytest.mark.parametrize(("seed", "kind"), list(enumerate(KINDS, 11)))
def test_a_restructured_message_has_the_values_of_the_ledger_or_is_substituted(
    network, seed, kind, id_name
):
    generator, contents, documents = random.Random(seed), set(), {}
    for number in range(1_000 * seed, 1_000 * seed + RESTRUCTURE_COUNT):
        reference = create_uetr(number) if id_name == "UETR" else f"T{number}"
        text = format_document(kind, reference).replace("UETR>", f"{id_name}>")
        documents[reference] = restructure_document(text, generator)
    pending = dict(zip(send_documents(network, kind, documents), documents.values(), strict=True))
    events = Hub(network.gateway_urls[RECEIVER]).stream_events()
    while pending:
        event = next(events)
        if document := pending.pop(event.get("position"), None):
            contents.add(event.get("content"))
            try:
                if event.get("content") == "message":
                    check_event(event, kind)
            except AssertionError as error:
                raise AssertionError(document) from error
    assert contents == {"message", "substitute"}


def read_content(network, kind, uetr, edits):
    """Send a valid message with the replacements in `edits`, and return its event's content."""
    document = format_document(kind, uetr)
    for old, new in edits.items():
        assert old in document
        document = document.replace(old, new)
    [position] = send_documents(network, kind, {uetr: document})
    events = Hub(network.gateway_urls[RECEIVER]).stream_events()
    return next(own for own in events if own.get("position") == position).get("content")


def format_parties(payer, payee):
    return format_agent("DbtrAgt", payer) + format_agent("CdtrAgt", payee)


UNDERLYING = f"<UndrlygCstmrCdtTrf>{format_parties(OTHER_BANK, OTHER_BANK)}</UndrlygCstmrCdtTrf>"
INSTRUCTING_AGENT = format_agent("InstgAgt", SENDER)
SECOND_HEADER = "</GrpHdr><GrpHdr><DbtrAgt/><CdtrAgt/></GrpHdr>"
SUPPLEMENT = "<SplmtryData><Envlp><{0}>1</{0}></Envlp></SplmtryData>"
QUOTED_AMOUNT = f"<SplmtryData><Envlp>{AMOUNT.format('IntrBkSttlmAmt')}</Envlp></SplmtryData>"
UNKNOWN_AGENT = format_agent("DbtrAgt", SENDER).replace(BICS[SENDER], "ZZZZDEFFXXX")


def format_debtor_edits(agent):
    """Return the edits that make another bank the `Dbtr` of a pacs.009, with `agent` after it."""
    return {BICS[SENDER]: BICS[OTHER_BANK], "</Dbtr>": "</Dbtr>" + agent}


def format_chain(payer, payee):
    return f"<RtrChain>{format_parties(payer, payee)}</RtrChain><RtrRsnInf>"


@pytest.mark.parametrize(
    ("number", "kind", "edits"),
    [
        (1, "recall", {format_parties(SENDER, RECEIVER): UNDERLYING}),
        (2, "return", {format_parties(RECEIVER, SENDER): UNDERLYING}),
        (3, "return", {"<RtrRsnInf>": format_chain(SENDER, OTHER_BANK)}),
        (4, "return", {"<RtrRsnInf>": INSTRUCTING_AGENT + format_chain(OTHER_BANK, RECEIVER)}),
        (5, "payment", {"</RmtInf>": "</RmtInf>" + SUPPLEMENT.format("TxId")}),
        # The receiver sees this once the BIC has moved to another bank.
        (6, "payment", {BICS[RECEIVER]: BICS[OTHER_BANK]}),
        (7, "recall", {"</OrgnlTxRef>": "</OrgnlTxRef>" + SUPPLEMENT.format("OrgnlTxId")}),
        (8, "return", {"</OrgnlTxRef>": "</OrgnlTxRef>" + SUPPLEMENT.format("OrgnlTxId")}),
        (9, "bank payment", format_debtor_edits(format_agent("DbtrAgt", SENDER))),
        (10, "bank payment", {"</Cdtr>": "</Cdtr>" + UNDERLYING}),
        (11, "return", {"</OrgnlTxRef>": "</OrgnlTxRef>" + QUOTED_AMOUNT}),
    ],
)
def test_a_valid_message_is_passed_on(network, number, kind, edits):
    assert read_content(network, kind, create_uetr(7_000 + number), edits) == "message"


@pytest.mark.parametrize(
    ("number", "kind", "edits"),
    [
        (1, "bank payment", format_debtor_edits("<DbtrAgt/>")),
        (2, "recall", {"<OrgnlTxRef>": "<OrgnlTxRef>" + UNDERLYING}),
        (3, "return", {"<RtrRsnInf>": format_chain(OTHER_BANK, RECEIVER)}),
        (4, "payment", {format_parties(SENDER, RECEIVER): UNDERLYING}),
        (5, "payment", {format_parties(SENDER, RECEIVER): UNDERLYING, "</GrpHdr>": SECOND_HEADER}),
        (6, "bank payment", format_debtor_edits("<DbtrAgt><X>.</X></DbtrAgt>")),
        (7, "bank payment", format_debtor_edits(UNKNOWN_AGENT)),
    ],
)
def test_a_message_whose_first_sender_is_another_bank_is_substituted(network, number, kind, edits):
    assert read_content(network, kind, create_uetr(8_000 + number), edits) == "substitute"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="B1042")
def test_a_return_that_quotes_another_amount_is_passed_on(network):
    edits = {"</OrgnlTxRef>": "</OrgnlTxRef>" + QUOTED_AMOUNT.replace("0.01", "9")}
    assert read_content(network, "return", create_uetr(8_100), edits) == "message"


@pytest.mark.parametrize(
    ("number", "elements"),
    [
        (1, "<XpryDtTm><a>2020-01-01T00:00:00Z</a></XpryDtTm>"),
        (2, '<IntrBkSttlmAmt Ccy="EUR"><a>1000000.00</a></IntrBkSttlmAmt>'),
        (3, "<DbtrAgt><BrnchId><Id>1</Id></BrnchId></DbtrAgt>"),
    ],
)
def test_an_ambiguous_transaction_is_not_paid(network, number, elements):
    message = format_pacs_008((number, "1")).replace("</PmtId>", "</PmtId>" + elements)
    message = message.replace('<IntrBkSttlmAmt Ccy="EUR">1<', "<IntrBkSttlmAmt>1<", number == 2)
    assert Hub(network.gateway_urls[0]).read_statuses(message)[0].startswith("RJCT")


def test_a_quiet_gateway_follows_the_directory_in_events_and_payments(network, tmp_path):
    bic = "EEEEDEFFXXX"
    network.submit_proposal(tmp_path, "agents", "--set", f"{bic}={SENDER}-7")
    (tmp_path / "later").mkdir()
    paths = network.create_approved_proposal(tmp_path / "later", "agents", "--set", f"{bic}=3-7")
    with run_gateway(network) as payer_url, run_gateway(network, bank=RECEIVER) as payee_url:
        events = Hub(payee_url).stream_events()
        assert Hub(payer_url).read_statuses(format_pacs_008((10, "1"))) == ["ACSC"]
        next(own for own in events if own.get("reference") == create_uetr(10))
        network.run_command(
            "admin", "submit", *paths, key_path=network.directory / "bank-0/admin.key"
        )
        time.sleep(DIRECTORY_DELAY_S + 2)
        message = format_pacs_008((11, "1")).replace(BICS[1], bic)
        assert Hub(payer_url).read_statuses(message) == ["ACSC"]
        uetr = create_uetr(12)
        document = format_document("payment", uetr).replace(BICS[SENDER], bic)
        send_documents(network, "payment", {uetr: document})
        event = next(own for own in events if own.get("reference") == uetr)
        events.close()
    assert (network.read_credit("3-7"), event.get("content")) == (100, "substitute")


def send_payment(network, number, bic):
    uetr = create_uetr(number)
    document = format_document("payment", uetr).replace(BICS[SENDER], bic)
    send_documents(network, "payment", {uetr: document})
    return uetr


def find_content(url, uetr):
    events = Hub(url).stream_events()
    return next(own for own in events if own.get("reference") == uetr).get("content")


@pytest.fixture(scope="module")
def moved_uetrs(network, tmp_path_factory):
    """The payments under a BIC before and after it moves from their sender to another bank."""
    bic, uetrs = "FFFFDEFFXXX", []
    for number, bank in enumerate((SENDER, 3), 9_002):
        directory = tmp_path_factory.mktemp("move")
        network.submit_proposal(directory, "agents", "--set", f"{bic}={bank}-8")
        time.sleep(DIRECTORY_DELAY_S + 2)
        uetrs.append(send_payment(network, number, bic))
        if bank == SENDER:
            # A loaded machine may delay the gateway's next read until after the move.
            time.sleep(DIRECTORY_DELAY_S)
    return uetrs


def test_a_message_outlasts_a_move_of_its_senders_bic(network, moved_uetrs):
    url = network.gateway_urls[RECEIVER]
    assert [find_content(url, uetr) for uetr in moved_uetrs] == ["message", "substitute"]


def test_a_message_outlasts_a_bic_that_its_sender_had_only_briefly(network, tmp_path_factory):
    bic = "GGGGDEFFXXX"
    network.submit_proposal(tmp_path_factory.mktemp("add"), "agents", "--set", f"{bic}={SENDER}-8")
    uetr = send_payment(network, 9_004, bic)
    network.submit_proposal(tmp_path_factory.mktemp("move"), "agents", "--set", f"{bic}=3-8")
    time.sleep(DIRECTORY_DELAY_S + 2)
    assert find_content(network.gateway_urls[RECEIVER], uetr) == "message"


def test_a_new_gateway_passes_on_a_message_whose_senders_bic_has_moved(network, moved_uetrs):
    with run_gateway(network, bank=RECEIVER) as url:
        assert find_content(url, moved_uetrs[0]) == "message"
