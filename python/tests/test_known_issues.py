"""Open bugs. Each test is expected to fail at its last assertion, and at no other."""

import pytest
from hub import Hub, run_hub_cluster

INSTANT_LIFETIME_S = 5


def mark_known_issue(bug, message, is_strict=True):
    """Expect an assertion with `message` to fail. Any other failure fails the test."""
    raises = pytest.RaisesExc(AssertionError, match=f"^{message}")
    return pytest.mark.xfail(strict=is_strict, raises=raises, reason=f"{bug}: {message}")


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with run_hub_cluster(tmp_path_factory.mktemp("cluster"), INSTANT_LIFETIME_S) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def hubs(network):
    return [Hub(url) for url in network.gateway_urls]
