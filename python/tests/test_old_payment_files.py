"""Files that releases before 0.5.0 began. Their payments are undated, like those of the package."""

import datetime
import json
import shutil
import struct
import time
import zlib
from pathlib import Path

import http_terminal
import pytest
from iso_messages import ACCOUNT_MAP, create_uetr, format_pacs_008
from local_cluster import create_cluster, run_cluster, wait_until
from payment_lists import TODAY, list_results, pay_file, write_list

import wulan

GENESIS_PARAMETERS = {
    "currency": {"code": "EUR", "exponent": 2},
    "validity_after_us": 6 * 10**6,
    "duplicate_grace_us": 10**6,
}
HEADER = "from,to,amount,reference\n"
OPTION = "--continue-old-run"
SETTLED, UNKNOWN = ("settled", ""), ("unknown", "content_not_comparable")
# It has the tag of release 0.3.0.
NONCE = 13119849889555375209


@pytest.fixture
def path(tmp_path):
    (tmp_path / "map.csv").write_text(ACCOUNT_MAP)
    return tmp_path / "payments"


def write_old_results(path, *rows, sent_at_s=0):
    """Each row is a transfer's cells, a reference, a status, a code and a position."""
    lines = ["from,to,amount,status,code,height,index,wulan_request_id,wulan_reference,wulan_state"]
    for transfer, reference, status, code, position in rows:
        digest = http_terminal.compute_hash(b"row-reference", reference.encode())
        values = [int.from_bytes(digest[:8], "little"), 0, 0, int(sent_at_s) * 10**6, 0, len(rows)]
        state = "v3_" + "_".join(f"{value:x}" for value in values)
        request_id = f"{'0' * 64}:{int(sent_at_s) * 10**6 or 1}:{NONCE}"
        cells = ",".join(map(str, [status, code, *(position or ("", "")), request_id]))
        checksum = zlib.crc32(f"{cells},{state},".encode())
        lines.append(f"{transfer},{cells},{reference},{state}_{checksum:08x}")
    Path(f"{path}.results.csv").write_text("\n".join(lines))


def pay_undated(network, *arguments, **options):
    client = network.create_client()
    return client.submit_request(client.sign_transfer(*arguments, **options)).receipt.position


def pay_message(network, path, text):
    path.write_text(text)
    report = network.create_client().pay_message(path, account_map=path.with_name("map.csv"))
    return [(row.status, row.code or "") for row in report.transactions]


def test_a_half_paid_file_is_finished_and_its_copies_pay_nothing(network, path):
    # The ledger has no record of the first payment, as after its reference window.
    position = pay_undated(network, "0-1", "1-3", 1)
    pay_undated(network, "0-1", "1-3", 10, reference="H-2")
    rows = [("0-1,1-3,1", "H-1", "settled", "", position)]
    rows += [(f"0-1,1-3,{10**index}", f"H-{index + 1}", "unknown", "", None) for index in (1, 2)]
    write_old_results(path, *rows, sent_at_s=time.time())
    table = HEADER + "".join(f"{transfer},{reference}\n" for transfer, reference, *_ in rows)
    write_list(path, "half", table.replace("H-3", "H-4"))
    assert OPTION in pay_file(network, path, 1)["error"]
    assert 'with reference "H-3"' in pay_file(network, path, 1, OPTION)["error"]
    write_list(path, "half", table, TODAY - datetime.timedelta(days=9))
    assert "use today's date" in pay_file(network, path, 1, OPTION)["error"]
    write_list(path, "half", table)
    assert pay_file(network, path, 0, OPTION)["rows"]["settled_earlier"] == 2
    assert pay_file(network, path, 0)["rows"]["settled_earlier"] == 3
    copy_path = shutil.copy(path, path.with_name("copy"))
    pay_file(network, copy_path, 5)
    assert list_results(copy_path) == [UNKNOWN, SETTLED, SETTLED]
    write_list(path, "next", HEADER + "0-1,1-3,1000,H-5\n")
    pay_file(network, path, 0)
    assert network.read_credit("1-3") == 1_111


def test_a_row_that_may_have_settled_before_the_window_is_not_sent(network, path):
    rows = [("0-1,1-4,1", "W-1", "unknown", "", None), ("0-1,1-4,2", "W-2", "unknown", "", (1, 9))]
    write_old_results(path, *rows, sent_at_s=time.time() - 9 * 86_400)
    write_list(path, "window", HEADER + "0-1,1-4,1,W-1\n0-1,1-4,2,W-2\n0-1,1-4,4,W-3\n")
    assert pay_file(network, path, 5, OPTION, "--dry-run")["unknown_count"] == 2
    pay_file(network, path, 5, OPTION)
    pay_file(network, shutil.copy(path, path.with_name("copy")), 5)
    assert (list_results(path), network.read_credit("1-4")) == ([UNKNOWN, UNKNOWN, SETTLED], 4)


def test_an_unpaid_row_that_a_copy_may_have_paid_before_the_window_is_not_sent(network, path):
    rows = [("0-1,1-7,1", "U-1", "rejected", "insufficient_funds", (1, 0))]
    rows.append(("0-1,1-7,2", "U-2", "not_sent", "", None))
    write_old_results(path, *rows, sent_at_s=time.time() - 9 * 86_400)
    write_list(path, "unpaid-long-ago", HEADER + "0-1,1-7,1,U-1\n0-1,1-7,2,U-2\n")
    pay_file(network, path, 5, OPTION)
    assert (list_results(path), network.read_credit("1-7")) == ([UNKNOWN, UNKNOWN], 0)
    path, rows = path.with_name("recent"), [("0-1,1-7,4", "U-3", *rows[0][2:])]
    write_old_results(path, *rows, sent_at_s=time.time())
    write_list(path, "unpaid-today", HEADER + "0-1,1-7,4,U-3\n")
    pay_file(network, path, 0, OPTION)
    assert network.read_credit("1-7") == 4


def test_the_history_settles_only_the_rows_that_were_sent_within_its_window(tmp_path):
    directory, lifetime_us = tmp_path / "cluster", 2_000_000
    create_cluster(directory, references={"window_us": lifetime_us, "capacity": 1_000})
    with run_cluster(directory) as network:
        client, started_at_s = network.create_client(), time.time()
        positions = [pay_undated(network, "0-1", "1-4", 1, reference=name) for name in "AB"]
        expires_at = time.time() * 10**6 + 2 * lifetime_us
        wait_until(lambda: client.read_balance("0-1").receipt.ledger_time_us > expires_at)
        # The second run follows the import of A, which must not hide the settlement.
        # B was sent after its first payment's window, so it is another payment.
        for reference, sent_at_s, expected_counts in [
            ("A", started_at_s, [1, 1]),
            ("B", time.time() + 600, [0, 1]),
        ]:
            path, row = tmp_path / reference, ("0-1,1-4,1", reference, "unknown", "", None)
            write_old_results(path, row, sent_at_s=sent_at_s)
            today = datetime.datetime.now(datetime.UTC).date()
            write_list(path, f"late-{reference}", HEADER + f"0-1,1-4,1,{reference}\n", today)
            for expected in expected_counts:
                assert pay_file(network, path, 0, OPTION)["rows"]["settled_earlier"] == expected
        assert client.read_reference_result("A").position == positions[0]
        assert network.read_credit("1-4") == 3


def test_nothing_is_sent_if_the_ledger_refuses_an_old_verdict(tmp_path, path):
    directory = tmp_path / "cluster"
    create_cluster(directory, references={"window_us": 86_400 * 10**6, "capacity": 2})
    rows = [("0-1,1-4,1", f"F-{index}", "unknown", "", None) for index in range(4)]
    write_old_results(path, *rows, sent_at_s=time.time() - 9 * 86_400)
    old_text = Path(f"{path}.results.csv").read_text()
    write_list(path, "full", HEADER + "".join(f"0-1,1-4,1,F-{index}\n" for index in range(5)))
    with run_cluster(directory) as network:
        assert "did not import" in pay_file(network, path, 1, OPTION)["error"]
        assert network.read_credit("1-4") == 0
    assert Path(f"{path}.results.csv").read_text() == old_text


def test_changed_results_are_refused(network, path):
    write_list(path, "changed", HEADER + "0-1,1-5,1,C-1\n")
    write_old_results(path, *[("0-1,1-5,1", "C-1", "unknown", "", None)] * 2)
    results_path = Path(f"{path}.results.csv")
    text = results_path.read_text()
    for changed_text, expected in [
        (text.replace("unknown", "not_sent"), "checksum"),
        (text.rsplit("\n", 1)[0], "it has 1 rows, expected 2"),
        ("\n".join(sorted(text.split("\n"))), "precedes the header"),
    ]:
        results_path.write_text(changed_text)
        assert expected in pay_file(network, path, 1, OPTION)["error"]


def test_the_verdicts_of_a_message_hold_at_other_paths(network, path):
    position = pay_undated(network, "0-1", "1-1", 100, "invoice")
    results = [("settled", "", position), ("rejected", "bank_suspended", (1, 0))]
    results.append(("rejected", "insufficient_funds", (1, 1)))
    rows = [("0-1,1-1,100", create_uetr(number), *row) for number, row in enumerate(results)]
    write_old_results(path, *rows)
    rejected = ("rejected", "bank_suspended")
    assert pay_message(network, path, format_pacs_008((0, "1"), (1, "1"))) == [SETTLED, rejected]
    text = format_pacs_008((0, "1"), (1, "1"), (2, "1"))
    assert pay_message(network, path.with_name("copy"), text) == [
        UNKNOWN,
        ("rejected", "invalid_argument"),
        ("rejected", "insufficient_funds"),
    ]
    assert network.read_credit("1-1") == 100


def test_a_payment_with_the_remittance_of_an_earlier_release_is_settled(network, path):
    pay_undated(network, "0-1", "1-6", 1, " rent ", reference="Q-1")
    write_list(path, "quoted", 'from,to,amount,reference,remittance\n0-1,1-6,1,Q-1," rent "\n')
    assert pay_file(network, path, 0)["rows"]["settled_earlier"] == 1
    pay_undated(network, "0-1", "2-1", 100, "invoice\nRF18", reference=create_uetr(9))
    details = "<Tp><Issr>ISO</Issr></Tp><Ref>RF18</Ref>"
    text = format_pacs_008((9, "1")).replace("BBBBFRPP", "CCCCNL2A")
    text = text.replace("</RmtInf>", f"<Strd><CdtrRefInf>{details}</CdtrRefInf></Strd></RmtInf>")
    assert pay_message(network, path, text) == [SETTLED]
    assert pay_message(network, path, text.replace("RF18", "RF19")) == [UNKNOWN]


def test_unresolved_requests_of_a_journal_are_paid_once(network, path):
    signer = http_terminal.Signer(network.cluster.id, network.key_path)

    def sign_request(amount):
        request_id = signer.public_key + struct.pack("<Q", time.time_ns() // 1_000)
        transfer = struct.pack("<BHIHIQI", 0, 0, 9, 1, 9, amount, 0)
        body = b"\x01" + signer.cluster_id + request_id + transfer
        return body + signer.create_signature(b"request", body)

    def format_record(**record):
        text = json.dumps(record)
        return f"{http_terminal.compute_hash(b'journal', text.encode())[:4].hex()} {text}\n"

    executed, lost, removed = map(sign_request, [1, 10, 100])
    network.create_client().submit_request(wulan.Request.from_bytes(executed))
    records = [format_record(signed=request.hex()) for request in [executed, lost, removed]]
    journal_path = path.with_name("payments.journal")
    journal_text = format_record(cluster=network.cluster.id) + "".join(records)
    journal_path.write_text(journal_text)
    table = "from,to,amount\n0-9,1-9,1\n0-9,1-9,10\n"
    write_list(path, "upgrade", table.replace(",1\n", ",2\n"))
    assert "of the journal" in pay_file(network, path, 1, OPTION)["error"]
    write_list(path, "upgrade", table, TODAY - datetime.timedelta(days=1))
    plan = pay_file(network, path, 0, OPTION, "--dry-run")
    assert [payment["action"] for payment in plan["payments"]] == ["skip", "pay"]
    assert journal_path.read_text() == journal_text
    assert pay_file(network, path, 0, OPTION)["rows"]["settled_earlier"] == 1
    assert pay_file(network, path, 0)["rows"]["settled_earlier"] == 2
    pay_file(network, shutil.copy(path, path.with_name("copy")), 5)
    assert network.read_credit("1-9") == 11
    write_list(path, "next-month", table)
    assert "found neither" in pay_file(network, path, 1, OPTION)["error"]
    assert pay_file(network, path, 0)["rows"]["settled_earlier"] == 0
