"""Two-phase payments, recalls and liquidity through the package, payment files and the HTTP API."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from payment_lists import list_results, pay_file, write_list
from test_http_api import Api

import wulan

GENESIS_PARAMETERS = {
    "agents": {"CCCCDEFFXXX": "2-1"},
    "acceptance_rules": {"1": {"first_account": 10, "last_account": 19, "timeout_us": 300_000_000}},
}


def create_admin(network, bank):
    return wulan.Client(
        network.cluster, wulan.read_key(network.directory / f"bank-{bank}/admin.key")
    )


def collect_events(client, bank, is_expected, count):
    """Read the feed from its start until `count` of its events satisfy `is_expected`."""
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        pages = client.stream_feed(bank, follow=False, with_events=True)
        events = [event for page in pages for event in page.events if is_expected(event)]
        if len(events) >= count:
            return events
        time.sleep(0.1)
    raise TimeoutError(f"the feed of bank {bank} has {len(events)} such events, expected {count}")


def collect_reservations(payee, account, count):
    def is_expected(event):
        return isinstance(event, wulan.Reservation) and event.to_account == account

    return collect_events(payee, 1, is_expected, count)


def test_both_banks_get_the_result_of_each_answer(network):
    payer, payee = network.create_client(), network.create_client(1)
    requests = [
        payer.sign_transfer("0-10", "1-10", 1 + index, f"invoice {index}", reference=f"P{index}")
        for index in range(250)
    ]
    with ThreadPoolExecutor() as pool:
        submission = pool.submit(payer.submit_requests, requests)
        reservations = collect_reservations(payee, "1-10", len(requests))
        assert all(own.remittance == f"invoice {own.amount - 1}".encode() for own in reservations)
        liquidity = payer.read_liquidity(0)
        assert (liquidity.reserved, liquidity.bank.reservation_count) == (250 * 251 // 2, 250)
        assert payer.look_up(requests[0].id).code == "reserved"
        assert payer.look_up_reference("P0") is None
        accept = [own.position for own in reservations if own.amount % 2]
        decline = {own.position: "AC04" for own in reservations if not own.amount % 2}
        answers = payee.answer_reservations(accept=accept, decline=decline)
        results = submission.result()
    for index, (request, result) in enumerate(zip(requests, results, strict=True)):
        expected = ("declined", "AC04") if index % 2 else (None, None)
        assert (result.code, result.receipt.decline_reason) == expected
        assert result.receipt.remittance == f"invoice {index}".encode() and not result.is_repeat
        assert answers[result.receipt.reservation].receipt.position == result.receipt.position
        network.cluster.verify_receipt(result.receipt.to_json(), request)
    assert payee.answer_reservations(accept=decline) == {own: answers[own] for own in decline}
    with pytest.raises(wulan.RefusedError, match="not_authorized"):
        payee.answer_reservations(accept=[*accept, results[0].receipt.position])
    assert network.read_credit("1-10") == 125 * 125
    rows = [row for page in payee.stream_feed(1, follow=False) for row in page.rows]
    booked = sorted(row.amount for row in rows if row.to_account == "1-10")
    assert booked == list(range(1, 251, 2))
    release, *_ = collect_events(payer, 0, lambda own: isinstance(own, wulan.Release), 125)
    assert (release.code, decline[release.reservation]) == ("declined", release.decline_reason)


def test_an_answer_does_not_wait_for_the_payee_of_an_own_debit(network):
    admin, payer, payee = (
        create_admin(network, 3),
        network.create_client(3),
        network.create_client(1),
    )
    admin.submit_request(admin.sign_acceptance_rule(range(13, 14), timeout_s=300))
    with ThreadPoolExecutor() as pool:
        for client, accounts in [(payer, ("3-13", "1-13")), (payee, ("1-13", "3-13"))]:
            pool.submit(client.submit_request, client.sign_transfer(*accounts, 5, reference="D1"))
        credit, debit = (collect_reservations(payee, own, 1)[0] for own in ("1-13", "3-13"))
        results = payee.answer_reservations(accept=[credit.position, debit.position])
        assert results[credit.position].status == wulan.Status.SETTLED
        assert results[debit.position] == wulan.Result(
            debit.request_id, wulan.Status.UNKNOWN, "reserved", None
        )
        position, key_path = "{}:{}".format(*debit.position), network.directory / "bank-1/admin.key"
        network.run_command("accept", position, key_path=key_path, exit_code=4)
        payer.answer_reservations(decline={debit.position: "AC04"})
    assert network.read_credit("1-13") == 5


def test_a_funding_order_refuses_a_reference_that_looks_like_another(network):
    for reference in ["\ufeffT1", "T\u00a01", "e\u0301"]:
        with pytest.raises(ValueError, match="looks the same"):
            network.create_client().sign_funding("0-1", 5, reference=reference)


def test_a_payment_file_waits_for_the_payee(network, tmp_path):
    path, payee = tmp_path / "list.csv", network.create_client(1)
    write_list(path, "suppliers", "from,to,amount,reference\n0-11,1-11,1,F1\n0-11,1-11,2,F2\n")
    with ThreadPoolExecutor() as pool:
        run = pool.submit(pay_file, network, path, 3)
        first, second = sorted(collect_reservations(payee, "1-11", 2), key=lambda own: own.amount)
        payee.answer_reservations(accept=[first.position], decline={second.position: "AC04"})
        run.result()
    assert list_results(path) == [("settled", ""), ("rejected", "declined")]
    pay_file(network, path, 3)
    assert list_results(path)[1] == ("rejected", "declined")
    assert network.read_credit("1-11") == 1
    with ThreadPoolExecutor() as pool:
        run = pool.submit(pay_file, network, f"{path}.unpaid.csv", 0)
        payee.answer_reservations(accept=[collect_reservations(payee, "1-11", 3)[2].position])
        run.result()
    assert network.read_credit("1-11") == 3


def test_a_terminal_without_an_sdk_pays_and_accepts(network):
    payer, payee = Api(network), Api(network, bank=1, replica=1)
    request = payer.signer.sign_transfer("0-12", "1-12", 9, reference="H1")
    reserved = payer.send_json("/v1/requests", {"request": request})
    assert reserved["status"] == "reserved"
    with pytest.raises(wulan.InvalidReceiptError, match="reserved"):
        network.cluster.verify_receipt(json.dumps(reserved["receipt"]))
    position = reserved["reservation"]
    query = payer.signer.sign_resolutions_query([position])
    assert payer.send_json("/v1/queries", {"query": query})["results"] == []
    answer = payee.signer.sign_answers([(position, None)])
    assert payee.send_json("/v1/requests", {"request": answer})["status"] == "settled"
    for api in (payer, payee):
        query = api.signer.sign_resolutions_query([position], 50_000)
        (result,) = api.send_json("/v1/queries", {"query": query})["results"]
        assert result["status"] == "settled"
    assert payer.send_query(bytes([60]))["entries"] == GENESIS_PARAMETERS["agents"]
    assert network.read_credit("1-12") == 9


def test_recalls_fundings_alerts_and_closes_are_typed_events(network, tmp_path):
    client, admin = network.create_client(2), create_admin(network, 2)
    assert client.read_agents() == GENESIS_PARAMETERS["agents"]
    key = wulan.read_key(network.directory / "bank-3/terminal.key")
    network.submit_proposal(
        tmp_path, "settlement-agent", "--public-key", key.public_key, "--daily-limit", 50
    )
    rule = wulan.Ceiling("2-1", client.read_liquidity("2-1").available)
    sender, agent = network.create_client(), network.create_client(3)
    for signer, request in [
        (admin, admin.sign_acceptance_rule(range(5, 6), timeout_s=1)),
        (admin, admin.sign_alert_rules([rule, wulan.CapUsage(90)])),
        (agent, agent.sign_funding("2-1", 50, reference="T1")),
        (sender, sender.sign_recall("0-1", "2-1", 7, "duplicate", reference="C1")),
    ]:
        result = signer.submit_request(request)
        assert result.status == wulan.Status.SETTLED and result.receipt.transfer is None
    late = sender.submit_request(sender.sign_transfer("0-1", "2-5", 1, reference="L1"))
    assert late.code == "timed_out"
    (tmp_path / "close").mkdir()
    network.submit_proposal(tmp_path / "close", "close-day", "--day", 1)
    alert, recall, _, release, close = collect_events(client, 2, lambda _: True, 5)
    assert (alert.rule, alert.is_raised, alert.value) == (rule, True, rule.amount + 50)
    assert (recall.remittance, recall.reference, recall.is_answer) == (b"duplicate", "C1", False)
    assert (release.code, close.day, close.date) == ("timed_out", 1, None)
    assert client.read_liquidity(2).bank == wulan.BankLiquidity(0, None, None, 0, [rule])
