"""Deliveries of a message after the end of the reference window."""

import re
import uuid

import pytest
from iso_messages import ACCOUNT_MAP, create_uetr, format_pacs_004, format_pacs_008
from local_cluster import wait_until

GENESIS_PARAMETERS = {
    "currency": {"code": "EUR", "exponent": 2},
    "references": {"window_us": 2 * 10**6, "capacity": 1_000},
}


def test_an_old_paid_message_does_not_inherit_a_conflict(network, tmp_path):
    client, path, map_path = network.create_client(), tmp_path / "in.xml", tmp_path / "map.csv"
    map_path.write_text(ACCOUNT_MAP)

    def pay_amount(amount, **options):
        path.write_text(re.sub("<CreDtTm>.*</CreDtTm>", "", format_pacs_008((1, amount))))
        return client.pay_message(path, account_map=map_path, **options).transactions[0]

    def has_reference_expired():
        return client.read_balance("0-1").is_final and not client.look_up_reference(create_uetr(1))

    def try_recording_conflict():
        wait_until(has_reference_expired)
        for amount in ("1", "2"):
            (tmp_path / "in.xml.results.csv").unlink(missing_ok=True)
            result = pay_amount(amount, allow_old_file=True)
        return result.code == "reference_conflict"

    wait_until(try_recording_conflict)
    wait_until(has_reference_expired)
    with pytest.raises(ValueError, match="--allow-old-file"):
        pay_amount("1")


def test_a_paid_message_does_not_inherit_a_conflict_after_a_new_list(network, tmp_path):
    client, path, map_path = network.create_client(), tmp_path / "in.xml", tmp_path / "map.csv"
    map_path.write_text(ACCOUNT_MAP)

    def pay_transaction(*transaction):
        path.write_text(re.sub("<CreDtTm>.*</CreDtTm>", "", format_pacs_008(transaction)))
        options = {"account_map": map_path, "allow_old_file": True}
        try:
            return client.pay_message(path, **options).transactions[0]
        except ValueError as error:
            options["new_list"] = re.search(r"--new-list (\w+)", str(error))[1]
            return client.pay_message(path, **options).transactions[0]

    statuses = [pay_transaction(*item).status for item in [(2, "1"), (2, "2"), (3, "3")]]
    assert statuses == ["settled", "rejected", "settled"]
    wait_until(
        lambda: client.read_balance("0-1").is_final and not client.look_up_reference(create_uetr(2))
    )
    assert pay_transaction(2, "1").status == "settled"


def test_another_return_with_its_id_does_not_hide_a_settled_one(network, tmp_path):
    clients, map_path = [network.create_client(bank) for bank in (0, 1)], tmp_path / "map.csv"
    map_path.write_text(ACCOUNT_MAP)
    numbers = iter(range(100, 200))

    def pay_text(bank, text):
        path = tmp_path / f"{uuid.uuid4()}.xml"
        path.write_text(text)
        report = clients[bank].pay_message(path, account_map=map_path, allow_old_file=True)
        return report.transactions[0]

    def return_new_credit():
        # A credit's window may end before its return executes.
        for number in numbers:
            pay_text(0, format_pacs_008((number, "1")))
            if pay_text(1, format_pacs_004(number, number, "1")).status == "settled":
                return number
        pytest.fail("no return settled")

    first = return_new_credit()
    wait_until(
        lambda: (
            clients[1].read_balance("1-1").is_final and not clients[1].look_up_reference(str(first))
        )
    )
    second = return_new_credit()
    assert pay_text(1, format_pacs_004(first, second, "1")).status != "settled"
    assert pay_text(1, format_pacs_004(first, first, "1")).status == "settled"
    # Another payment takes the reference, so the plan finds a conflict.
    options = ["--from", "1-1", "--to", "0-1", "--amount", 1, "--reference", first]
    network.run_command("transfer", *options, key_path=network.directory / "bank-1/terminal.key")
    assert pay_text(1, format_pacs_004(first, first, "1")).status == "settled"
