"""A bank whose history quota is full can order no request, but still gets statuses."""

import contextlib

from hub import Hub, read_final_statuses, run_hub_cluster
from iso_messages import format_pacs_008
from local_cluster import wait_until
from test_originals import ENQUIRY, format_about, format_ids, settle_payment


def test_an_enquiry_by_a_transaction_id_needs_no_ordered_read(tmp_path_factory, tmp_path):
    with run_hub_cluster(tmp_path_factory.mktemp("cluster"), 60) as network:
        hubs = [Hub(url) for url in network.gateway_urls]
        settle_payment(hubs, 1, "T-1", has_uetr=False)
        payments = format_pacs_008(*[(number, "0.01") for number in range(2, 2_002)])
        assert set(read_final_statuses(hubs[0], payments)) == {"ACSC"}
        network.submit_proposal(tmp_path, "retention", "--forever", "--quota-bytes", 10**6)

        def is_read_refused():
            with contextlib.suppress(AssertionError):
                return network.run_command("balance", "0-5", exit_code=4)

        wait_until(is_read_refused)
        enquiry = format_about(ENQUIRY, format_ids(transaction="T-1"))
        assert hubs[0].read_statuses(enquiry) == ["ACSC"]
