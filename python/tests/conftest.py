import shutil
import subprocess

import pytest
from local_cluster import PIN, create_cluster, run_cluster


@pytest.fixture(scope="module")
def network(request, tmp_path_factory):
    """A cluster for one test module, which may set GENESIS_PARAMETERS."""
    directory = tmp_path_factory.mktemp("cluster")
    if parameters := getattr(request.module, "GENESIS_PARAMETERS", None):
        create_cluster(directory, **parameters)
    with run_cluster(directory) as cluster:
        yield cluster
    shutil.rmtree(directory)


@pytest.fixture(scope="module")
def token_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("softhsm")
    (directory / "tokens").mkdir()
    (directory / "softhsm2.conf").write_text(f"directories.tokendir = {directory}/tokens\n")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("SOFTHSM2_CONF", str(directory / "softhsm2.conf"))
        patch.setenv("WULAN_PKCS11_PIN", PIN)
        options = ["--free", "--label", "bank", "--pin", PIN, "--so-pin", "officer"]
        subprocess.run(["softhsm2-util", "--init-token", *options], check=True)
        yield directory
