"""On a real fleet, trying a backup in another folder changes nothing in the cluster that serves."""

import contextlib
import shutil
import subprocess
import sys
import tomllib

import pytest
import tomli_w
from support.brokers import Cluster, until
from support.supplier import free_ports

from convoy.client.api import Client
from convoy.wire.trust.identity import Credentials

pytestmark = pytest.mark.heavy
CONSENT = "--accept-loss", "--without-hosts"


@contextlib.contextmanager
def trial(cluster):
    """Starts broker-1's backup. Gives a way to run `convoy broker` on it, with the usual credentials."""
    lab, node = cluster.lab, cluster.data("broker-1").parent
    cluster.back_up("broker-1")
    founders = tomllib.loads((node / "broker.toml").read_text())["brokers"]
    for founder, port in zip(founders.values(), free_ports(len(founders)), strict=True):
        founder["address"] = f"{founder['address'].rpartition(':')[0]}:{port}"
    address = founders["broker-1"]["address"]
    config = {"name": "broker-1", "listen": address, "data": "../backups/broker-1", "brokers": founders}
    for part in "credentials", "authority":
        config[part] = str(shutil.copytree(node / part, lab.folder / "trial" / part))
    settings = {"credentials": str(lab.dir / "operator-credentials"), "brokers": {"broker-1": address}}
    profile = lab.write("trial/operator.toml", tomli_w.dumps(settings))
    file = lab.write("trial/broker.toml", tomli_w.dumps(config))
    with (
        open(lab.folder / "trial/log.txt", "w") as log,
        subprocess.Popen([sys.executable, "-m", "convoy", "broker", "--config", file], stderr=log) as process,
    ):
        try:
            yield lambda *words: lab.convoy("broker", *words, "--profile", profile)
        finally:
            process.kill()


def assert_whole(cluster):
    assert until(lambda: set(cluster.broker_states().values()) == {"up"}, 60)
    assert cluster.rows(cluster.finish()[1][0]) == 11
    assert not [*cluster.lab.dir.glob("nodes/*/data/undone*"), *cluster.lab.dir.glob("nodes/*/*/written-off")]


def test_a_trial_that_dials_a_real_broker_is_turned_away(lab):  # bug 2580
    cluster = Cluster(lab)
    added = cluster.fleet.add_broker()
    cluster.finish()
    with trial(cluster) as operate:
        log = lab.folder / "trial/log.txt"
        assert until(lambda: "a copy" in log.read_text() or f"connected to {added}" in log.read_text(), 60)
        assert f"connected to {added}" not in log.read_text()
        words = "override", "broker-2", "broker-3", added, *CONSENT
        assert until(lambda: not operate(*words).returncode, 60)
        assert_whole(cluster)


def test_an_operator_brings_no_halt_and_no_write_off_back_from_a_trial(lab):  # bug 2581
    def written_off():
        return Credentials.load(lab.dir / "operator-credentials").write_offs.names

    cluster = Cluster(lab)
    cluster.finish()
    with trial(cluster) as operate:
        assert until(lambda: not operate("override", "broker-2", "broker-3", *CONSENT).returncode, 60)
        assert until(lambda: operate("list") and written_off() == {"broker-2", "broker-3"}, 60)
    settings = tomllib.loads(cluster.fleet.operator_profile.read_text())
    settings["brokers"] = {"broker-2": settings["brokers"]["broker-2"]}
    with Client(lab.write("fleet/one.toml", tomli_w.dumps(settings)), 1) as client:
        assert until(lambda: "has signed that notice" in cluster.log("broker-2") or client.batches(), 60)
    assert_whole(cluster)
    assert not written_off()
    cluster.fleet.kill(*(names := list(cluster.brokers())))  # after which they would believe its receipt
    cluster.start(*names)
    assert_whole(cluster)
