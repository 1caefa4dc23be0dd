"""A gateway beside blocks that no replica has, before and after a quorum has excluded them."""

import re
import socket

import pytest
from hub import Hub, format_followup, run_gateway
from iso_messages import CREATION_TIME, create_uetr, format_pacs_004, format_pacs_008
from local_cluster import create_cluster, run_cluster, wait_until
from test_dropped_records import MESSAGES, add_instrument, deliver_instant
from test_final_statuses import format_payment_with_id

INSTANT_LIFETIME_S = 1
ENQUIRY = "pacs.028.001.03"


def read_status(network, bank=0):
    return network.run_command("status", "--home", network.directory / f"bank-{bank}")


def add_blocks_until(network, condition):
    client = network.create_client()
    wait_until(lambda: client.read_balance("0-1").is_final and condition())


def create_gap(directory):
    """Send three payments, delete a later segment at all replicas, and return its heights."""

    def list_segments(bank):
        return sorted(directory.glob(f"bank-{bank}/data/segments/*/*.blocks"))

    def get_heights(path):
        return [*map(int, path.name.partition(".")[0].split("-")[:2])]

    with run_cluster(directory) as network:
        with run_gateway(network) as url:
            assert deliver_instant(Hub(url), "rejected").findtext("{*}TxSts") == "RJCT"
            for message in (format_pacs_008((9, "1")), format_payment_with_id("T1")):
                (result,) = Hub(url).post_message(message)
        height = int(result.findtext("{*}ClrSysRef").split(":")[0])

        def list_later_segments(bank):
            return [own for own in list_segments(bank) if get_heights(own)[0] > height]

        add_blocks_until(network, lambda: all(len(list_later_segments(i)) >= 5 for i in range(4)))
        path = list_later_segments(0)[0]
        first, last = get_heights(path)
        add_blocks_until(
            network,
            lambda: all(read_status(network, bank)["snapshot_height"] > last for bank in range(4)),
        )
    for own in directory.glob(f"bank-*/data/segments/*/{path.name.partition('.')[0]}.*"):
        own.unlink()
    return f"{first}-{last}"


@pytest.fixture(scope="module")
def gap(tmp_path_factory):
    directory = tmp_path_factory.mktemp("gap") / "cluster"
    create_cluster(
        directory,
        currency={"code": "EUR", "exponent": 2},
        instant_references={"window_us": INSTANT_LIFETIME_S * 10**6, "capacity": 1_000},
        retention={"max_segment_duration_s": 1, "waives_archives": False},
        rules_version=5,
        snapshot_interval_us=10**6,
    )
    heights = create_gap(directory)
    with run_cluster(directory) as network:
        yield network, heights


def test_enquiries_whose_search_fails_delay_no_payment(gap):
    """It runs first, while the gap is not excluded."""
    enquiry = format_followup(ENQUIRY, 100)
    transactions = (f"<TxInf><OrgnlUETR>{create_uetr(i)}</OrgnlUETR></TxInf>" for i in range(4_000))
    body = re.sub("<TxInf>.*</TxInf>", "".join(transactions), enquiry).encode()
    with run_gateway(gap[0]) as url:
        hub, (host, port) = Hub(url), url.removeprefix("//").split(":")

        def has_enquiries():
            with hub.send_call("/metrics") as response:
                return re.search(rb"pending_transactions 4000\b", response.read())

        with socket.create_connection((host, int(port))) as connection:
            head = f"POST /messages HTTP/1.1\r\nHost: {host}\r\nContent-Length: {len(body)}\r\n\r\n"
            connection.sendall(head.encode() + body)
            wait_until(has_enquiries)
            assert hub.read_statuses(format_pacs_008((2, "1"))) == ["ACSC"]
            assert has_enquiries()


@pytest.fixture(scope="module")
def hubs(gap, tmp_path_factory):
    network, heights = gap
    for action in (["exclude-history", heights], ["rules", "--version", 6]):
        network.submit_proposal(tmp_path_factory.mktemp("proposal"), *action)
    add_blocks_until(network, lambda: read_status(network)["rules_version"] == 6)
    with run_gateway(network) as payer_url, run_gateway(network, bank=1) as payee_url:
        yield Hub(payer_url), Hub(payee_url)


def test_a_standard_payment_settles_although_the_searched_period_has_lost_blocks(hubs):
    assert hubs[0].read_statuses(format_pacs_008((1, "1"))) == ["ACSC"]


def test_a_rejection_below_the_gap_yields_no_final_status_and_no_payment(gap, hubs):
    """A lost block may have settled a copy, once the rejection's record had expired."""
    network, credit = gap[0], gap[0].read_credit("1-5")
    message = add_instrument(MESSAGES["rejected"].replace("99999999", "1"))
    for own in (message, message, format_followup(ENQUIRY, 4)):
        assert hubs[0].read_statuses(own) == ["PDNG NARR"]
    lookup = network.run_command("lookup", "--reference", create_uetr(4), exit_code=5)
    assert (lookup["code"], network.read_credit("1-5")) == ("content_not_comparable", credit)


def test_a_search_for_an_unknown_or_expired_payment_ends(hubs):
    assert hubs[0].read_statuses(format_followup(ENQUIRY, 100)) == ["PDNG NOOR"]
    expired = format_pacs_008((3, "1")).replace(CREATION_TIME[:10], "2020-01-01")
    assert hubs[0].read_statuses(expired) == ["PDNG DT01"]


def test_a_credit_below_the_gap_is_returned_by_its_uetr_or_its_position(gap, hubs, tmp_path):
    message = format_pacs_004("R1", 9, "1")
    assert hubs[1].read_statuses(message) == ["ACSC"]
    message = re.sub("R1</RtrId>.*</OrgnlUETR>", "R2</RtrId><OrgnlTxId>T1</OrgnlTxId>", message)
    (result,) = hubs[1].post_message(message)
    assert "state the position" in result.findtext(".//{*}AddtlInf")
    network, path = gap[0], tmp_path / "return.xml"
    path.write_text(message)
    key_path = network.directory / "bank-1/terminal.key"
    error = network.run_command("transfer", "--file", path, key_path=key_path, exit_code=1)["error"]
    assert "may have a later credit" in error
    (payment,) = hubs[0].post_message(format_payment_with_id("T1"))
    position = f"<OrgnlClrSysRef>{payment.findtext('{*}ClrSysRef')}</OrgnlClrSysRef>"
    message = message.replace("</OrgnlTxId>", "</OrgnlTxId>" + position)
    assert hubs[1].read_statuses(message) == ["ACSC"]
