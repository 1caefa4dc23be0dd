"""The search for dropped instant records passes over the blocks that a quorum has excluded."""

from hub import Hub, run_gateway
from iso_messages import format_pacs_008
from local_cluster import create_cluster, run_cluster, wait_until

INSTANT_LIFETIME_S = 1


def read_status(network, bank=0):
    return network.run_command("status", "--home", network.directory / f"bank-{bank}")


def add_blocks_until(network, condition):
    client = network.create_client()
    wait_until(lambda: client.read_balance("0-1").is_final and condition())


def test_a_standard_payment_settles_although_the_searched_period_has_lost_blocks(tmp_path):
    directory = tmp_path / "cluster"
    create_cluster(
        directory,
        currency={"code": "EUR", "exponent": 2},
        instant_references={"window_us": INSTANT_LIFETIME_S * 10**6, "capacity": 1_000},
        retention={"max_segment_duration_s": 1, "waives_archives": False},
        rules_version=5,
        snapshot_interval_us=10**6,
    )

    def list_segments(bank):
        return sorted(directory.glob(f"bank-{bank}/data/segments/*/*.blocks"))

    with run_cluster(directory) as network:
        add_blocks_until(network, lambda: all(len(list_segments(bank)) >= 6 for bank in range(4)))
        name = list_segments(0)[1].name.partition(".")[0]
        first, last = map(int, name.split("-")[:2])
        add_blocks_until(
            network,
            lambda: all(read_status(network, bank)["snapshot_height"] > last for bank in range(4)),
        )
    for path in directory.glob(f"bank-*/data/segments/*/{name}.*"):
        path.unlink()
    with run_cluster(directory) as network:
        heights = f"{first}-{last}"
        for index, action in enumerate([["exclude-history", heights], ["rules", "--version", 6]]):
            (tmp_path / str(index)).mkdir()
            network.submit_proposal(tmp_path / str(index), *action)
        add_blocks_until(network, lambda: read_status(network)["rules_version"] == 6)
        with run_gateway(network) as url:
            assert Hub(url).read_statuses(format_pacs_008((1, "1"))) == ["ACSC"]
