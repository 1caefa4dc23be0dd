"""The repeat of a large pacs.004 leaves its searches to the returns that are not paid yet."""

import datetime

import pytest
from hub import Hub, read_final_statuses, run_hub_cluster
from iso_messages import BICS, CREATION_TIME, format_pacs_008
from local_cluster import run_cluster, wait_until
from lying_replica import CREDIT, LyingReplica
from test_originals import format_ids, format_return, format_returns
from test_return_and_recall_statuses import change_directory

NUMBERS = range(1, 41)


def test_a_settled_return_needs_no_search_for_its_credit(tmp_path):
    with run_hub_cluster(tmp_path, 60) as network:
        cluster_id = bytes.fromhex(network.cluster.id)
    liar = LyingReplica(tmp_path / "bank-1", cluster_id, seed=0)
    with liar.serve_terminals(), run_cluster(tmp_path, has_gateways=True) as network:
        payer, payee = map(Hub, network.gateway_urls[:2])
        expected = ["ACSC"] * len(NUMBERS)
        payments = format_pacs_008(*[(number, "5") for number in NUMBERS])
        assert read_final_statuses(payer, payments) == expected
        returns = [format_return(format_ids(number=own), return_id=f"R{own}") for own in NUMBERS]
        assert read_final_statuses(payee, format_returns(*returns)) == expected
        assert liar.lie_counts[CREDIT]

        def is_repeated_without_search():
            # Replicas that lag behind a return still cause one.
            count = liar.lie_counts[CREDIT]
            assert read_final_statuses(payee, format_returns(*returns)) == expected
            return liar.lie_counts[CREDIT] == count

        wait_until(is_repeated_without_search)


@pytest.mark.parametrize("case", ["valid", "malformed", "moved agent"])
def test_a_repeat_with_a_later_date_is_sent_to_renew_its_record(tmp_path, case):
    today = datetime.date.fromisoformat(CREATION_TIME[:10])
    repeat = format_returns(format_return(format_ids(number=1), return_id="R1"))
    first = repeat.replace(f"Dt>{today}<", f"Dt>{today - datetime.timedelta(days=1)}<")
    assert first != repeat
    with run_hub_cluster(tmp_path, 60) as network:
        payer, payee = map(Hub, network.gateway_urls[:2])

        def count_records():
            status = network.run_command("status", "--home", tmp_path / "bank-1")
            return status["members"][1]["references"]["held_count"]

        assert read_final_statuses(payer, format_pacs_008((1, "5"))) == ["ACSC"]
        assert read_final_statuses(payee, first) == ["ACSC"]
        wait_until(lambda: network.create_client(1).look_up_reference("R1"))
        wait_until(lambda: count_records() == 1)
        if case == "malformed":
            repeat = repeat.replace("</RtrId>", "</RtrId><IntrBkSttlmDt>x</IntrBkSttlmDt>")
        elif case == "moved agent":
            # The search for the credit then fails.
            change_directory(network, tmp_path / "move", "--set", f"{BICS[0]}=3-5")
        assert read_final_statuses(payee, repeat) == ["ACSC"]
        # A renewal adds a copy of the record.
        wait_until(lambda: count_records() == 2)
