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

        def pay_file(name, power_amount):
            path = tmp_path / name
            rows = f"0-1,1-1,1000,RENT\n0-1,2-1,{power_amount},POWER\n"
            path.write_text("from,to,amount,reference\n" + rows)
            network.run_command("transfer", "--file", path, "--allow-old-file")
            time.sleep(WINDOW_S + 1)

        pay_file("first.csv", 50)
        pay_file("second.csv", 60)
        assert client.look_up_reference("RENT") is None
        assert [network.read_credit(account) for account in ("1-1", "2-1")] == [2_000, 110]
