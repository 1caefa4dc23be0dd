"""The accounts and the deadline of a message, against real replicas."""

import datetime

from iso_messages import format_pacs_008
from payment_lists import pay_file

GENESIS_PARAMETERS = {
    "currency": {"code": "EUR", "exponent": 2},
    "agents": {"AAAADEFFXXX": "0-5", "BBBBFRPPXXX": "1-5", "BBBBFRPP200": "1-6"},
}


def test_a_branch_without_an_entry_has_the_mapped_account_of_its_head_office(network, tmp_path):
    path, map_path = tmp_path / "in.xml", tmp_path / "map.csv"
    map_path.write_text("identifier,account\nAAAADEFF,0-9\nBBBBFRPP,1-9\nBBBBFRPP300,1-7\n")
    for number, (branch, account) in enumerate([("100", "1-9"), ("200", "1-6"), ("300", "1-7")]):
        text = format_pacs_008((number, "1")).replace("AAAADEFFXXX", "AAAADEFF500")
        path.write_text(text.replace("BBBBFRPPXXX", f"BBBBFRPP{branch}"))
        pay_file(network, path, 0, "--account-map", map_path)
        assert network.read_credit(account) == 100
    assert network.read_credit("0-9") == -300


def test_a_dry_run_predicts_the_result_of_a_deadline(network, tmp_path):
    path, now = tmp_path / "in.xml", datetime.datetime.now(datetime.UTC)
    for number, hours, exit_code, action in [(10, -1, 3, "reject"), (11, 1, 0, "pay")]:
        deadline = f"<XpryDtTm>{(now + datetime.timedelta(hours=hours)).isoformat()}</XpryDtTm>"
        path.write_text(format_pacs_008((number, "1")).replace("<ChrgBr>", f"{deadline}<ChrgBr>"))
        assert pay_file(network, path, exit_code, "--dry-run")["payments"][0]["action"] == action
        pay_file(network, path, exit_code)
