"""From rules version 7 on, the ledger itself takes all spacings of an id for one."""

import concurrent.futures

import pytest
from hub import Hub, format_followup, read_final_statuses, run_hub_cluster
from iso_messages import create_uetr, format_pacs_004, format_pacs_008, read_fields
from local_cluster import wait_until
from test_final_statuses import format_payment_with_id

ENQUIRY = "pacs.028.001.03"


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with run_hub_cluster(tmp_path_factory.mktemp("cluster"), 60) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def hubs(network):
    return [Hub(url) for url in network.gateway_urls]


def read_position(hub, transaction_id):
    (status,) = hub.post_message(format_payment_with_id(transaction_id))
    assert status.findtext("{*}TxSts") == "ACSC"
    return status.findtext("{*}ClrSysRef")


@pytest.mark.parametrize("ids", [("INV1", "INV 1", "I NV1"), ("A B2", "AB2", "AB 2", "A  B2")])
def test_each_spelling_gets_the_first_result(network, hubs, tmp_path, ids):
    credit, path = network.read_credit("1-5"), tmp_path / "copy.xml"
    (position,) = {read_position(hubs[0], name) for name in ids * 2}
    path.write_text(format_payment_with_id(ids[2]))
    network.run_command("transfer", "--file", path)
    fields = read_fields(f"{path}.pacs.002.xml", "TxInfAndSts", "TxSts", "ClrSysRef")
    assert fields == [("ACSC", position)]
    for name in ids[:3]:
        other = format_payment_with_id(name).replace(">Creditor<", ">Other<")
        assert hubs[0].read_statuses(other) == ["RJCT AM05"]
    assert network.read_credit("1-5") == credit + 100


def test_concurrent_spellings_pay_once(network, hubs):
    credit = network.read_credit("1-5")
    ids = ["RACE3", *(f"{'RACE3'[:index]} {'RACE3'[index:]}" for index in range(1, 5))]
    with concurrent.futures.ThreadPoolExecutor(len(ids)) as executor:
        assert len(set(executor.map(read_position, [hubs[0]] * len(ids), ids))) == 1
    assert network.read_credit("1-5") == credit + 100


def test_a_rejection_binds_each_spelling(hubs):
    for name in ("REJ 4", "REJ4", "RE J4"):
        message = format_payment_with_id(name).replace('">1<', '">99999999<')
        assert hubs[0].read_statuses(message) == ["RJCT AM04"]
    for name in ("BAD  5", "BAD 5", "BAD5"):
        assert hubs[0].read_statuses(format_payment_with_id(name)) == ["RJCT FF01"]


def test_a_payment_with_spaces_is_found_and_returned_once(network, hubs):
    assert hubs[0].read_statuses(format_payment_with_id("INV 6")) == ["ACSC"]
    credit, uetr = network.read_credit("1-5"), f"<OrgnlUETR>{create_uetr(6)}</OrgnlUETR>"
    name = "<OrgnlTxId>INV 6</OrgnlTxId>"
    enquiry = format_followup(ENQUIRY, 6).replace(uetr, name)
    assert read_final_statuses(hubs[0], enquiry) == ["ACSC"]
    for return_id in ("R 6", "R6", "R 6"):
        message = format_pacs_004(return_id, 6, "0.40").replace(uetr, name)
        assert read_final_statuses(hubs[1], message) == ["ACSC"]
    assert network.read_credit("1-5") == credit - 40


def test_a_new_payment_is_the_only_entry_of_its_delivery(network, hubs):
    """A claim or an ordered read would add a block, or an entry before the payment."""

    def read_height():
        return network.create_client().read_balance("0-1").receipt.position[0]

    def is_alone():
        number = read_height()
        message = format_payment_with_id(f"ONE {number}")
        position = hubs[0].post_message(message)[0].findtext("{*}ClrSysRef")
        return position == f"{number + 1}:0"

    # A block without requests may come between them.
    wait_until(is_alone)


def test_an_id_from_before_the_activation_does_not_pay_again(tmp_path):
    with run_hub_cluster(tmp_path, 60, rules_version=6) as network:
        hub, spellings = Hub(network.gateway_urls[0]), {"OLD 7": "OLD7", "OLD8": "OLD 8"}
        positions = [read_position(hub, name) for name in spellings]
        (tmp_path / "rules").mkdir()
        network.submit_proposal(tmp_path / "rules", "rules", "--version", 7)

        def is_active():
            assert hub.read_statuses(format_pacs_008((9, "1"))) == ["ACSC"]
            return (
                network.run_command("status", "--home", tmp_path / "bank-0")["rules_version"] == 7
            )

        wait_until(is_active)
        assert [read_position(hub, name) for name in spellings] == positions
        statuses = [hub.read_statuses(format_payment_with_id(name)) for name in spellings.values()]
        assert statuses == [["PDNG NARR"], ["ACSC"]]
        assert len({read_position(hub, name) for name in ("NEW 9", "NEW9", "N EW9", "NEW 9")}) == 1
        assert network.read_credit("1-5") == 400
