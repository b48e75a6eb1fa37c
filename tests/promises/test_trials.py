"""On a real fleet, trying a backup in another folder changes nothing in the cluster that serves."""

import contextlib
import shutil
import subprocess
import sys
import tomllib

import pytest
import tomli_w
from support.brokers import Cluster, until

from convoy.client.api import Client
from convoy.errors import Unavailable
from convoy.wire.messages import admin

pytestmark = pytest.mark.heavy


BROKERS = ["broker-1", "broker-2", "broker-3"]
COPY = "so this may be a copy"


def beside(address):
    """Another port of a fleet's own address, below those that the fleet has."""
    host, _, port = address.rpartition(":")
    return f"{host}:{4_000 + int(port) % 1_000}"


@contextlib.contextmanager
def started_elsewhere(cluster, names, parts=("data", "credentials", "authority"), keeps_ports=False):
    """Starts copies of those parts of the brokers' folders. Gives their addresses."""
    lab, nodes = cluster.lab, cluster.lab.dir / "nodes"
    founders = tomllib.loads((nodes / "broker-1/broker.toml").read_text())["brokers"]
    for name in () if keeps_ports else names:
        founders[name]["address"] = beside(founders[name]["address"])
    cluster.fleet.kill(*names)
    with contextlib.ExitStack() as running:
        for name in names:
            config = {"name": name, "listen": founders[name]["address"], "data": "data", "brokers": founders}
            for part in parts:
                config[part] = str(shutil.copytree(nodes / name / part, lab.folder / "trial" / name / part))
            file = lab.write(f"trial/{name}/broker.toml", tomli_w.dumps(config))
            log = running.enter_context(open(file.with_name("log.txt"), "w"))
            command = [sys.executable, "-m", "convoy", "broker", "--config", file]
            running.callback(running.enter_context(subprocess.Popen(command, stderr=log)).kill)
        assert until(lambda: all(COPY in trial_log(cluster, name) for name in names), 60)
        yield {name: founders[name]["address"] for name in names}


def trial_log(cluster, name):
    return (cluster.lab.folder / "trial" / name / "log.txt").read_text()


@pytest.mark.parametrize(
    "parts", [("data", "credentials", "authority"), ("credentials",)], ids=["backups", "keys"]
)
def test_a_trial_does_nothing_even_while_the_real_founders_are_down(lab, parts):  # bugs 2580, 2581, 2780
    cluster = Cluster(lab)
    added = cluster.fleet.add_broker()  # the trial's directory has its real address
    _, (run,) = cluster.finish()
    with started_elsewhere(cluster, BROKERS, parts) as addresses:
        settings = {"credentials": str(lab.dir / "operator-credentials"), "brokers": addresses}
        profile = lab.write("trial/operator.toml", tomli_w.dumps(settings))
        with Client(profile, 3) as client, pytest.raises(Unavailable, match="convoy broker recover"):
            client.request(admin.Vouch())
        assert all(len(trial_log(cluster, name).split("connected")) == 1 for name in BROKERS)
        cluster.start(*BROKERS)
        assert until(lambda: cluster.broker_states() == dict.fromkeys([*BROKERS, added], "up"), 60)
        assert cluster.rows(run) == cluster.rows(cluster.finish()[1][0]) == 11


def test_a_broker_that_has_moved_joins_once_it_is_dialled_and_its_old_self_stays_out(lab):
    cluster = Cluster(lab)
    cluster.finish()
    with started_elsewhere(cluster, ["broker-3"], keeps_ports=True):
        assert until(lambda: cluster.broker_states()["broker-3"] == "up", 60)
        old = tomllib.loads((file := lab.dir / "nodes/broker-3/broker.toml").read_text())
        old["listen"] = beside(old["listen"])
        file.write_text(tomli_w.dumps(old))
        cluster.fleet.start("broker-3")
        assert until(lambda: "so the caller is a copy" in cluster.log("broker-3"), 60)
        assert cluster.rows(cluster.finish()[1][0]) == 11
