"""A BIC moves to another bank, which cannot read the records of the first one."""

import datetime
import re
import time

import pytest
from hub import Hub, read_final_statuses, run_gateway, run_hub_cluster
from iso_messages import BICS, CREATION_TIME, format_pacs_004, format_pacs_008

MOVED_BIC = "EEEEESMMXXX"
# No query shows that a gateway has the current directory.
DIRECTORY_DELAY_S = 7
PAYMENT = format_pacs_008((1, "12.50")).replace(BICS[0], MOVED_BIC)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with run_hub_cluster(tmp_path_factory.mktemp("cluster"), 60) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def settled_return(network, tmp_path_factory):
    """Bank 0 pays and returns under `MOVED_BIC`, which then moves to bank 3."""
    network.submit_proposal(tmp_path_factory.mktemp("add"), "agents", "--set", f"{MOVED_BIC}=0-8")
    with run_gateway(network) as url:
        assert Hub(url).read_statuses(PAYMENT) == ["ACSC"]
        credit = format_pacs_008((2, "1")).replace(BICS[1], "DDDDITMMXXX")
        credit = credit.replace(BICS[0], BICS[1]).replace("DDDDITMMXXX", BICS[0])
        position = Hub(network.gateway_urls[1]).post_message(credit)[0].findtext("{*}ClrSysRef")
        message = format_pacs_004("R2", 2, "1").replace(BICS[1], MOVED_BIC)
        message = message.replace(BICS[0], BICS[1])
        message = message.replace(
            "</OrgnlUETR>", f"</OrgnlUETR><OrgnlClrSysRef>{position}</OrgnlClrSysRef>"
        )
        assert read_final_statuses(Hub(url), message) == ["ACSC"]
    network.submit_proposal(tmp_path_factory.mktemp("move"), "agents", "--set", f"{MOVED_BIC}=3-8")
    time.sleep(DIRECTORY_DELAY_S)
    return message


@pytest.fixture(scope="module")
def acquirer(network, settled_return):
    """A gateway that has not seen the move."""
    with run_gateway(network, bank=3) as url:
        yield Hub(url)


def test_a_repeat_at_the_acquirer_pays_nothing(network, acquirer):
    for hub in (acquirer, Hub(network.gateway_urls[3])):
        (status,) = hub.post_message(PAYMENT)
        assert status.findtext("{*}TxSts") == "PDNG"
        assert f"{MOVED_BIC} belonged to bank 0" in status.findtext(".//{*}AddtlInf")
    assert [network.read_credit(account) for account in ("0-8", "3-8")] == [-1250, 0]


def test_the_acquirer_rejects_nothing_that_its_predecessor_has_settled(acquirer, settled_return):
    for message in (PAYMENT.replace("<ChrgBr>", "<SttlmTmReq/><ChrgBr>"), settled_return):
        assert acquirer.read_statuses(message) == ["PDNG NARR"]


def test_a_file_of_the_acquirer_pays_nothing(network, acquirer, tmp_path):
    path, key_path = tmp_path / "payment.xml", network.directory / "bank-3/terminal.key"
    path.write_text(PAYMENT)
    result = network.run_command("transfer", "--file", path, key_path=key_path, exit_code=1)
    assert "belonged to bank 0" in result["error"]
    assert network.read_credit("3-8") == 0


def test_the_predecessor_still_reports_the_settlement(network, acquirer):
    assert Hub(network.gateway_urls[0]).read_statuses(PAYMENT) == ["ACSC"]


def test_only_the_moved_agent_is_held_and_only_until_the_move(network, acquirer):
    later_day = datetime.date.fromisoformat(CREATION_TIME[:10]) + datetime.timedelta(days=2)
    later = re.sub("<IntrBkSttlmDt>[^<]*", f"<IntrBkSttlmDt>{later_day}", PAYMENT)
    # The ledger answers, since the day has not begun.
    assert acquirer.read_statuses(later) == ["PDNG DT01"]
    assert Hub(network.gateway_urls[0]).read_statuses(format_pacs_008((3, "1"))) == ["ACSC"]
