"""Founders that are reinstalled from their first files, and cut off, take no batch (bug 760)."""

import math
import shutil
import signal
from unittest.mock import patch

import pytest
from broker.upkeep.test_sites import heal, with_a_rebuilt_site_that_is_cut_off
from support.fleets import convoy
from support.front import OPERATOR, Cluster, Machine, ring
from support.net import own_address
from support.waiting import until

from convoy.client.api import Client
from convoy.errors import Unavailable
from convoy.fleet import deploy, processes
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.trust import authority

DAY_S = 86_400


@pytest.fixture
def keys(monkeypatch):
    """The age of the cluster's keys at each broker's first start, and at its later ones."""
    keys, started = {"age_s": 2 * DAY_S}, set()

    def boot(machine, boot=Machine.boot):
        boot(machine)
        age_s = keys["age_s"] if machine.name in started else keys.get("first_age_s", -math.inf)
        machine.broker.startup_check.keys_made_at = machine.cluster.unix_s - age_s
        started.add(machine.name)

    monkeypatch.setattr(Machine, "boot", boot)
    return keys


FIRST_DAY = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 760: it seems to be new")


@pytest.mark.parametrize("age_s", [2 * DAY_S, pytest.param(3600, marks=FIRST_DAY)])
def test_they_call_no_run_unknown_and_grant_nothing(keys, age_s):
    keys["age_s"], founders = age_s, ["b1", "b2", "b3"]
    cluster, runs = with_a_rebuilt_site_that_is_cut_off(3)
    for _ in range(2):
        for request in rq.GetJob(runs[0]), cluster.submission([ring()]):
            assert "If they were reinstalled" in str(cluster.ask(request, "b1"))
        for name in founders:
            cluster[name].kill()
        for name in founders:
            cluster[name].boot()
        cluster.run(10)
    for name in founders:
        cluster[name].kill(empty_disk=True)
    heal(cluster)
    for name in founders:
        cluster[name].boot()
    cluster.run(30)
    assert all(cluster.rows(run, "b1") for run in runs)


def test_a_new_cluster_that_starts_late_needs_an_operators_word_once(keys):
    keys["first_age_s"] = 2 * DAY_S
    cluster = Cluster()
    cluster.run(10)
    assert "convoy broker vouch" in cluster.ask(cluster.submission([ring()])).text
    cluster.demand(admin.Vouch(), who=OPERATOR)
    cluster.run(6)
    runs = cluster.submit([ring()])
    for machine in cluster.machines.values():
        machine.kill()
        machine.disk.lose_power()
        machine.boot()
    cluster.run(10)
    assert cluster.finish(runs)[0].state == "finished"


def test_a_real_broker_knows_the_age_of_its_clusters_keys(tmp_path):
    address = own_address()
    (tmp_path / "sites.toml").write_text(
        f'witness = "{tmp_path}/witness"\nreplicas = 1\n'
        f'[brokers.a]\naddress = "{address}"\nlisten = "{address}"\n'
    )
    with patch.object(authority, "_CLOCK_SLACK_S", 3 * DAY_S):  # as if the root were two days old
        deploy.write(tmp_path / "sites.toml", out := tmp_path / "out")
    home = shutil.copytree(out / "machines/a", tmp_path / "a") / "a-1"

    def answer():
        try:
            return client.batches() == [] and "served"
        except Unavailable as error:
            return "in doubt" * ("If the cluster is new" in str(error))

    try:
        processes.start(home, "convoy", "broker", "--config", str(home / "broker.toml"))
        with Client(out / "operator.toml") as client:
            assert until(answer) == "in doubt"
            convoy("broker", "vouch", profile=out / "operator.toml")
            assert until(answer) == "served"
    finally:
        processes.send([home], signal.SIGKILL)
