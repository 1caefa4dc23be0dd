"""Retries across the activation of encryption and across new keys, and what the disks then hold."""

import datetime
import hashlib
import json
import os
import re
import subprocess

import pytest
from hub import Hub
from iso_messages import ACCOUNT_MAP, format_pacs_004, format_pacs_008
from local_cluster import create_cluster, run_cluster, wait_until
from payment_lists import TODAY, pay_file, read_results, write_list
from test_encryption import pay_text, read_rows
from test_http_api import Api

import wulan

CURRENCY = {"code": "EUR", "exponent": 2}


def replace_keys(network, bank, kinds, *options):
    home = network.directory / f"bank-{bank}"
    for kind in kinds:
        network.run_command("keygen", f"--{kind}-key", home / f"{kind}.key")
    network.run_command("admin", "publish-keys", *options, key_path=home / "admin.key")


class Payments:
    """A payment of 10 in all, with one text, through each interface that can repeat it."""

    def __init__(self, network, directory, number):
        self.network, self.directory, self.number = network, directory / str(number), number
        self.text = f"IBAN DE89370400440532013000 of customer {number}"
        self.directory.mkdir()
        (self.directory / "map.csv").write_text(ACCOUNT_MAP)
        (self.directory / "message.xml").write_text(format_pacs_008((number, "0.04", self.text)))
        message = format_pacs_004(f"R-{number}", number, "0.01").replace("closed", self.text)
        (self.directory / "return.xml").write_text(message)
        self.derived_path, self.table = (
            self.directory / "derived.csv",
            f"from,to,amount,remittance\n0-1,1-1,1,{self.text}\n",
        )
        write_list(self.derived_path, f"derived {number}", self.table)
        write_list(
            self.directory / "own.csv",
            f"own {number}",
            f"from,to,amount,reference,remittance\n0-1,1-1,1,F-{number},{self.text}\n",
        )

    def pay_all(self):
        """Return the position of each payment, all of which must be reported as settled."""
        network, directory = self.network, self.directory
        arguments = f"transfer --from 0-1 --to 1-1 --amount 5 --date {TODAY}".split()
        arguments += ["--reference", f"T-{self.number}"]
        receipt = network.run_command(*arguments, "--remittance", self.text)["receipt"]
        assert receipt["remittance"] == self.text
        positions = [network.cluster.verify_receipt(json.dumps(receipt)).position]
        result = pay_text(
            network.create_client(), "1-1", self.text, reference=f"T-{self.number}", date=TODAY
        )
        assert (result.status, result.receipt.position) == (wulan.Status.SETTLED, positions[0])
        for name, bank in ("derived.csv", 0), ("own.csv", 0), ("message.xml", 0), ("return.xml", 1):
            options = ["--account-map", directory / "map.csv"] * name.endswith("xml")
            pay_file(
                network,
                directory / name,
                0,
                *options,
                key_path=network.directory / f"bank-{bank}/admin.key",
            )
            positions += [(row["height"], row["index"]) for row in read_results(directory / name)]
        return positions

    def list_traces(self):
        """List the text, and a digest from which a rival could confirm a guess of it."""
        text = self.text.encode()
        return [text, text.hex().encode(), hashlib.sha256(b"\x0aremittance" + text).digest()]


def find_traces(network, traces):
    """Return the first directory or file, below a member's home, of each file with a trace."""
    paths = [path for path in network.directory.glob("bank-*/**/*") if path.is_file()]
    found = (path for path in paths if any(trace in path.read_bytes() for trace in traces))
    return {"/".join(path.relative_to(network.directory).parts[:2]) for path in found}


def wait_for_archives(network):
    def is_archived(bank):
        network.create_client().read_balance("0-1")
        files = (network.directory / f"bank-{bank}/archive").rglob("*.blocks")
        return any(b"LAST-PAYMENT" in path.read_bytes() for path in files)

    pay_text(network.create_client(), "3-3", "", reference="LAST-PAYMENT")
    wait_until(lambda: all(map(is_archived, range(4))))


def test_retries_settle_once_under_any_keys_and_leave_no_plaintext(tmp_path):
    retention = {"duration_s": 86_400, "max_segment_duration_s": 1}
    create_cluster(tmp_path / "cluster", is_encrypted=False, currency=CURRENCY, retention=retention)
    with run_cluster(tmp_path / "cluster") as network:
        changes = [
            lambda: None,
            lambda: require_encryption(network, tmp_path),
            lambda: [replace_keys(network, bank, ["reading"]) for bank in (0, 1)],
            lambda: [replace_keys(network, bank, ["tag"], "--revoke") for bank in (0, 1)],
        ]
        positions = {}
        for number, apply_change in enumerate(changes):
            apply_change()
            assert {payments: payments.pay_all() for payments in positions} == positions
            payments = Payments(network, tmp_path, number)
            positions[payments] = payments.pay_all()
        plain, *encrypted = positions
        for payments in positions:
            path, list_id = payments.derived_path, f"derived {payments.number}"
            assert read_results(path)[0]["wulan_reference"][0] == (
                "B" if payments is plain else "H"
            )
            write_list(path, list_id, payments.table.replace("IBAN", "iban"))
            assert "already run with other rows" in pay_file(network, path, 1)["error"]
            write_list(path, list_id, payments.table, TODAY - datetime.timedelta(1))
            assert "already run with the date" in pay_file(network, path, 1)["error"]
            other = pay_text(
                network.create_client(), "1-1", "other", reference=f"T-{payments.number}"
            )
            is_current = payments is encrypted[-1]
            assert other.code == ("reference_conflict" if is_current else "content_not_comparable")
        assert network.read_credit("1-1") == 10 * len(changes)
        texts = [row.remittance.decode() for row in read_rows(network.create_client(1), "1-1")]
        texts = [re.sub(".*<(Ustrd|AddtlInf)>|</(Ustrd|AddtlInf)>.*", "", text) for text in texts]
        assert texts == [payments.text for payments in positions for _ in range(5)]
        wait_for_archives(network)
    assert {"bank-3/data", "bank-3/archive"} <= find_traces(network, plain.list_traces())
    assert (
        find_traces(network, [trace for own in encrypted for trace in own.list_traces()]) == set()
    )


@pytest.mark.parametrize("replication", ["full", "coded"])
def test_no_disk_archive_or_debug_log_has_a_remittance(tmp_path, monkeypatch, replication):
    monkeypatch.setenv("WULAN_LOG", "debug")
    directory, policy = tmp_path / "cluster", f"fixed:pbft:{replication}"
    retention = {"duration_s": 86_400, "max_segment_duration_s": 1}
    create_cluster(directory, False, currency=CURRENCY, retention=retention, policy=policy)
    # Each text is repeated, so that every data shard would hold a whole copy.
    control, *secrets = (f"IBAN DE89370400440532013000 of customer {index}" for index in range(3))
    with run_cluster(directory) as network:
        pay_text(network.create_client(), "1-1", control * 40)
        require_encryption(network, tmp_path)
        wait_for_directories(network)
    with run_cluster(directory, has_gateways=True) as network:
        pay_text(network.create_client(), "1-1", secrets[0] * 40, reference="SECRET")
        payer, payee = map(Hub, network.gateway_urls[:2])
        assert payer.read_statuses(format_pacs_008((1, "1", secrets[1] * 3))) == ["ACSC"]
        payee.find_event("payment", secrets[1])
        texts = [row.remittance.decode() for row in read_rows(network.create_client(1), "1-1")]
        assert texts[:2] == [control * 40, secrets[0] * 40]
        wait_for_archives(network)
    assert {"bank-1/data", "bank-1/archive"} <= find_traces(network, [control.encode()])
    log_paths = {f"bank-{bank}/replica.log" for bank in range(4)}
    assert log_paths <= find_traces(network, [b"DEBUG"])
    for secret in map(str.encode, secrets):
        traces = [secret, secret.hex().encode(), str(list(secret)).strip("[]").encode()]
        assert find_traces(network, traces) == set()


def test_a_list_id_protects_rows_that_were_paid_under_another_tag_key(network, tmp_path):
    path, table = tmp_path / "list.csv", "from,to,amount,remittance\n0-1,1-1,1,first\n"
    write_list(path, "suppliers", table, TODAY - datetime.timedelta(2))
    pay_file(network, path, 0)
    for age_days, is_key_lost in [(1, False), (0, True)]:
        if is_key_lost:
            network.key_path.with_name("tag.key").unlink()
        replace_keys(network, 0, ["tag"])
        wait_for_directories(network)
        path, date = tmp_path / f"{age_days}.csv", TODAY - datetime.timedelta(age_days)
        write_list(path, "suppliers", table + "0-1,1-1,2,second\n", date)
        assert "already run with the date" in pay_file(network, path, 1)["error"]
        assert network.read_credit("1-1") == 1


def test_a_message_keeps_its_result_under_another_tag_key_and_account_map(tmp_path):
    create_cluster(tmp_path / "cluster", currency=CURRENCY)
    path, map_path = tmp_path / "message.xml", tmp_path / "map.csv"
    path.write_text(format_pacs_008((1, "1.00")))
    with run_cluster(tmp_path / "cluster") as network:
        for account in "1-1", "1-3":
            map_path.write_text(ACCOUNT_MAP.replace("BBBBFRPP,1-1", f"BBBBFRPP,{account}"))
            pay_file(network, path, 0, "--account-map", map_path)
            replace_keys(network, 0, ["tag"])
            wait_for_directories(network)
        assert [network.read_credit(account) for account in ("1-1", "1-3")] == [100, 0]


def require_encryption(network, directory):
    paths = network.create_approved_proposal(directory, "require-encryption")
    admin_path = network.directory / "bank-0/admin.key"
    for bank in range(4):
        result = network.run_command("admin", "submit", *paths, key_path=admin_path, exit_code=3)
        assert result["code"] == "missing_encryption_keys"
        replace_keys(network, bank, [])
    network.run_command("admin", "submit", *paths, key_path=admin_path)


def test_a_stored_plaintext_request_is_encrypted_before_it_is_sent(tmp_path):
    create_cluster(tmp_path / "cluster", is_encrypted=False)
    with run_cluster(tmp_path / "cluster") as network:
        stored = (
            network.create_client().sign_transfer("0-1", "1-1", 5, "text", reference="A").to_bytes()
        )
        require_encryption(network, tmp_path)
        wait_for_directories(network)
        network.cluster = wulan.read_cluster(network.genesis_path)
        receipt = network.create_client().submit_request(wulan.Request.from_bytes(stored)).receipt
        assert receipt.remittance == b"text" and "disclosure" in json.loads(receipt.to_json())


def wait_for_directories(network):
    def list_versions():
        return {
            Api(network, replica=index).signer.key_directory.get("version") for index in range(4)
        }

    wait_until(lambda: len(list_versions()) == 1)


GENESIS_PARAMETERS = {
    "validity_after_us": 8_000_000,
    "instant_references": {"window_us": 8_000_000, "capacity": 1_000},
}


def test_running_clients_follow_a_revocation(network):
    payer, payee = network.create_client(), network.create_client(2)
    terms = {"reference": "I-1", "accepted_at": datetime.datetime.now(datetime.UTC)}
    first = pay_text(payer, "2-1", "old keys", **terms)
    stolen_path = network.directory / "stolen.key"
    stolen_path.hardlink_to(network.directory / "bank-2/reading.key")
    replace_keys(network, 2, ["reading"], "--revoke")
    replace_keys(network, 0, ["tag"], "--revoke")
    wait_for_directories(network)
    requests = [
        payer.sign_transfer("0-1", "2-1", 5, "new keys", reference=name) for name in ("N-1", None)
    ]
    statuses = [result.status for result in payer.submit_requests(requests)]
    assert statuses == [wulan.Status.SETTLED, wulan.Status.NEVER_EXECUTED]
    # The second request has outlasted the instant payment, whose result is now in the history.
    assert pay_text(payer, "2-1", "old keys", **terms).receipt.position == first.receipt.position
    assert pay_text(payer, "2-1", "other", **terms).code == "payment_expired"
    assert [row.remittance for row in read_rows(payee, "2-1")] == [b"old keys", b"new keys"]
    thief = network.create_client(2, reading_key_file=stolen_path)
    assert [row.remittance for row in read_rows(thief, "2-1")] == [b"old keys", None]


def test_the_regulator_reads_while_a_quorum_names_it(network, tmp_path):
    key_path = tmp_path / "regulator.key"
    key = network.run_command("keygen", "--reading-key", key_path)["reading_key"]
    for text, options in ("before", []), ("during", ["--public-key", key]), ("after", ["--remove"]):
        if options:
            (tmp_path / text).mkdir()
            network.submit_proposal(tmp_path / text, "regulator-key", *options)
            wait_for_directories(network)
        network.run_command(
            "transfer", "--from", "0-1", "--to", "3-1", "--amount", 1, "--remittance", text
        )
    rows = read_rows(network.create_client(3, reading_key_file=key_path), "3-1")
    assert [row.remittance for row in rows] == [None, b"during", None]


def read_status(home):
    command = [os.environ["WULAN_BINARY"], "status", "--json", "--home", home]
    return json.loads(subprocess.check_output(command))


def test_a_replica_that_was_cut_off_orders_no_plaintext(tmp_path, monkeypatch):
    """Replica 0 gets the request without having executed the publications or the requirement."""
    create_cluster(tmp_path / "cluster", is_encrypted=False)
    homes = sorted((tmp_path / "cluster").glob("bank-?"))
    for path in (home / "config.toml" for home in homes):
        path.write_text('link_conditions_file = "links.json"\n' + path.read_text())
    with run_cluster(tmp_path / "cluster") as network:
        api = Api(network)
        network.read_credit("0-1")
        wait_until(lambda: read_status(homes[0])["ledger_time"])
        monkeypatch.setenv("WULAN_REPLICA", "1")
        for own, home in enumerate(homes):
            peers = [{"delay_us": 0, "loss_ppm": 10**6 * (0 in (own, peer))} for peer in range(4)]
            (home / "links.new").write_text(json.dumps({"peers": peers}))
            (home / "links.new").rename(home / "links.json")
        wait_until(lambda: not read_status(homes[0])["is_ready"])
        for bank in range(4):
            replace_keys(network, bank, [])
        network.submit_proposal(tmp_path, "require-encryption")
        body = json.dumps({"request": api.signer.sign_transfer("0-1", "1-1", 1, "A", "salary")})
        result = json.loads(api.send_call("POST", "/v1/requests?timeout_ms=10000", body)[1])
        assert result.get("code") == "not_ready", result
