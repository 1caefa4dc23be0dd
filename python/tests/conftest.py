import shutil

import pytest
from local_cluster import create_cluster, run_cluster


@pytest.fixture(scope="module")
def network(request, tmp_path_factory):
    """A cluster for one test module, which may set GENESIS_PARAMETERS."""
    directory = tmp_path_factory.mktemp("cluster")
    if parameters := getattr(request.module, "GENESIS_PARAMETERS", None):
        create_cluster(directory, **parameters)
    with run_cluster(directory) as cluster:
        yield cluster
    shutil.rmtree(directory)
