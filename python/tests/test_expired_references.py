"""References whose window ends while ledger time stands still."""

import re
import time

from local_cluster import create_cluster, run_cluster

WINDOW_S = 8


def test_a_reference_expires_in_an_idle_cluster(tmp_path):
    create_cluster(tmp_path, references={"window_us": WINDOW_S * 10**6, "capacity": 1_000})
    for path in tmp_path.glob("bank-*/config.toml"):
        path.write_text(re.sub(r"(idle_timeout_us =) \d+", r"\1 1_000_000", path.read_text()))
    with run_cluster(tmp_path) as network:
        client = network.create_client(timeout_s=120)

        for power_amount in (50, 60):
            for account, amount, reference in [
                ("1-1", 1_000, "RENT"),
                ("2-1", power_amount, "POWER"),
            ]:
                client.submit_request(
                    client.sign_transfer("0-1", account, amount, reference=reference)
                )
            time.sleep(WINDOW_S + 1)
        assert [network.read_credit(account) for account in ("1-1", "2-1")] == [2_000, 110]
