"""Deliveries of a message after the end of the reference window."""

import json
import os
import re
import subprocess
import time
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


class Deliveries:
    """Credits from bank 0 and their returns by bank 1."""

    def __init__(self, network, directory):
        self.clients = [network.create_client(bank) for bank in (0, 1)]
        self.directory, self.map_path = directory, directory / "map.csv"
        self.map_path.write_text(ACCOUNT_MAP)

    def pay_text(self, bank, text, name=None):
        path = self.directory / f"{name or uuid.uuid4()}.xml"
        path.write_text(text)
        client = self.clients[bank]
        return client.pay_message(
            path, account_map=self.map_path, allow_old_file=True
        ).transactions[0]

    def wait_for_expiry(self, reference, bank=1):
        client = self.clients[bank]
        wait_until(
            lambda: (
                client.read_balance(f"{bank}-1").is_final
                and not client.look_up_reference(str(reference))
            )
        )


def test_another_return_with_its_id_does_not_hide_a_settled_one(network, tmp_path):
    deliveries = Deliveries(network, tmp_path)
    pay_text, numbers = deliveries.pay_text, iter(range(100, 200))

    def return_new_credit():
        # A credit's window may end before its return executes.
        for number in numbers:
            pay_text(0, format_pacs_008((number, "1")))
            if pay_text(1, format_pacs_004(number, number, "1")).status == "settled":
                return number
        pytest.fail("no return settled")

    first = return_new_credit()
    deliveries.wait_for_expiry(first)
    second = return_new_credit()
    assert pay_text(1, format_pacs_004(first, second, "1")).status != "settled"
    assert pay_text(1, format_pacs_004(first, first, "1")).status == "settled"
    # Another payment takes the reference, so the plan finds a conflict.
    options = ["--from", "1-1", "--to", "0-1", "--amount", 1, "--reference", first]
    key_path = network.directory / "bank-1/terminal.key"
    path = tmp_path / "dry-run.xml"
    path.write_text(format_pacs_004(first, first, "1"))
    dry_run = [
        "--file",
        path,
        "--account-map",
        deliveries.map_path,
        "--allow-old-file",
        "--dry-run",
    ]
    plans = []

    def has_plan_found_conflict():
        network.run_command("transfer", *options, key_path=key_path)
        command = [os.environ["WULAN_BINARY"], "--json", "transfer", *dry_run]
        environment = os.environ | {"WULAN_GENESIS": network.genesis_path, "WULAN_KEY": key_path}
        process = subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=False)
        plans.append(json.loads(process.stdout))
        return plans[-1]["pay"]["count"] == 0

    wait_until(has_plan_found_conflict)
    assert (plans[-1]["unknown_count"], plans[-1]["reject"]["count"]) == (1, 0)
    deliveries.wait_for_expiry(first)
    network.run_command("transfer", *options, key_path=key_path)
    assert pay_text(1, format_pacs_004(first, first, "1")).status == "settled"


def test_a_rejection_by_a_record_older_than_its_credit_does_not_hide_a_return(network, tmp_path):
    deliveries = Deliveries(network, tmp_path)
    pay_text = deliveries.pay_text

    def record_rejection(return_id, number):
        pay_text(0, format_pacs_008((number, "1")))
        pay_text(1, format_pacs_004(return_id, number, "5"))

    # An attempt misses the end of the record or of the credit's window if it is delayed.
    for number in range(300, 400, 3):
        text = format_pacs_004(number, number, "1")
        record_rejection(number, number + 1)
        time.sleep(1)
        pay_text(0, format_pacs_008((number, "1")))
        if pay_text(1, text, number).code == "return_exceeds_original":
            time.sleep(1.1)
            if pay_text(1, text).status == "settled":
                break
    else:
        pytest.fail("no return settled after its rejection")
    deliveries.wait_for_expiry(number)
    record_rejection(number, number + 2)
    assert pay_text(1, text, number).status == "settled"


# Not strict: a late return whose search times out is `unknown`, which is no rejection to copy.
@pytest.mark.xfail(strict=False, raises=pytest.fail.Exception, reason="B281")
def test_a_late_return_does_not_bar_its_id_for_another_credit(network, tmp_path):
    deliveries = Deliveries(network, tmp_path)
    for number in range(400, 404, 2):
        deliveries.pay_text(0, format_pacs_008((number, "1")))
        deliveries.pay_text(1, format_pacs_004(number + 1, number, "0.5"))
        deliveries.wait_for_expiry(number + 1)
        late = deliveries.pay_text(1, format_pacs_004(number, number, "0.5"), number)
        assert late.code == "return_window_ended"
        # The new credit's window may end before its return executes.
        deliveries.pay_text(0, format_pacs_008((number + 1, "1")))
        if (
            deliveries.pay_text(1, format_pacs_004(number, number + 1, "1"), number).status
            == "settled"
        ):
            return
    pytest.fail("no return settled")


# Not strict: a delayed return misses the window of the second credit too.
UNRECORDED_REJECTION = pytest.mark.xfail(strict=False, raises=AssertionError, reason="B288")


@pytest.mark.parametrize(
    ("number", "name"), [(500, "return"), pytest.param(501, "copy", marks=UNRECORDED_REJECTION)]
)
def test_a_late_return_stays_rejected_after_its_uetr_is_reused(network, tmp_path, number, name):
    deliveries = Deliveries(network, tmp_path)
    pay_text, credit = deliveries.pay_text, format_pacs_008((number, "1"))
    first_position = pay_text(0, credit).position
    deliveries.wait_for_expiry(create_uetr(number), bank=0)
    text = format_pacs_004(number, number, "1")
    assert pay_text(1, text, "return").code == "return_window_ended"
    height, index = pay_text(0, credit).position
    assert (height, index) != first_position
    # OrgnlClrSysRef selects the credit that OrgnlUETR alone names once the first one is pruned.
    text = text.replace("<Rtrd", f"<OrgnlClrSysRef>{height}:{index}</OrgnlClrSysRef><Rtrd")
    assert pay_text(1, text, name).code == "return_window_ended"
