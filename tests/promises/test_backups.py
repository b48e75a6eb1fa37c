"""Real brokers that come back with less than they saved say so, and go on only with their real data."""

import json
import shutil
import time
from pathlib import Path

import pytest
from support.fleets import convoy, running

from convoy.broker.restore.receipts import is_genuine, sign
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import Identity

BROKERS = ["broker-1", "broker-2", "broker-3"]


def data(night, name):
    return Path(night.fleet.status(name)[0].data)


def operate(night, *arguments, expect=0):
    return convoy(*arguments, profile=night.fleet.operator_profile, expect=expect).stdout


def await_states(night, wanted):
    deadline_s = time.monotonic() + 60
    while (
        states := {b["state"] for b in json.loads(operate(night, "broker", "list", "--json"))["brokers"]}
    ) != {wanted}:
        assert time.monotonic() < deadline_s, states


def test_two_emptied_disks_and_a_lagging_third(tmp_path):
    with running(tmp_path, "exact", runs=2, steps=3000) as night:
        batch = night.client.submit(night.scenarios[:1], scouts=False).batch
        night.until(batch, lambda run: (run.saved_step or 0) > 0)
        night.fleet.kill("broker-3")
        lagging_step = night.until(batch, lambda run: run.saved_step).saved_step
        night.until(batch, lambda run: (run.saved_step or 0) > lagging_step)
        later = night.client.submit(night.scenarios[1:]).batch
        night.fleet.kill(*BROKERS[:2], lose_memory=True)
        for name in BROKERS[:2]:
            data(night, name).rename(tmp_path / name)
        night.fleet.start(*BROKERS)
        await_states(night, "data lost")
        (run,) = night.json("status", batch)["runs"]
        assert (run["state"], run["saved_step"]) == ("stalled", None)
        assert "saved data may be missing" in night.convoy("status", later, expect=1).stderr
        said = " ".join(
            convoy("broker", "vouch", profile=night.fleet.operator_profile, expect=1).stderr.split()
        )
        assert "broker-1 and broker-2 came back" in said and "convoy broker recover" in said
        night.fleet.kill(*BROKERS[:2])
        for name in BROKERS[:2]:
            shutil.rmtree(data(night, name))
            (tmp_path / name).rename(data(night, name))
        night.fleet.start(*BROKERS)
        await_states(night, "up")
        night.client.cancel(later)
        night.until(batch, lambda run: (run.saved_step or 0) > lagging_step)
        night.client.cancel(batch)


@pytest.mark.parametrize("restored", ["data", "whole machines"])
def test_a_backup_of_every_broker_is_restored_and_a_revoked_customer_stays_out(tmp_path, restored):
    with running(tmp_path, "exact", runs=1, steps=20) as night:
        night.client.wait(night.client.submit(night.scenarios).batch)
        rival = tmp_path / "rival.toml"
        invitation = operate(night, "invite", "customer", "rival").strip()
        convoy("join", invitation, "--name", "bob", "-o", rival)
        convoy("status", profile=rival)
        for name in BROKERS:  # one at a time, as operating.md says
            night.fleet.kill(name)
            shutil.copytree(data(night, name), tmp_path / name)
            night.fleet.start(name)
            night.fleet.wait_ready(name)
        operate(night, "revoke", "rival", "bob")
        night.client.wait(night.client.submit(night.scenarios).batch)
        night.fleet.kill(*BROKERS, lose_memory=restored != "data")
        for name in BROKERS:
            shutil.rmtree(data(night, name))
            shutil.copytree(tmp_path / name, data(night, name))
        for file in night.fleet.folder.glob("nodes/*/credentials/revoked.json") if restored != "data" else ():
            file.unlink()
        night.fleet.start(*BROKERS)
        convoy("models", profile=rival, expect=2 if restored == "data" else 1)
        await_states(night, "data lost")
        convoy("models", profile=rival, expect=2 if restored == "data" else 1)


def test_only_a_broker_of_the_cluster_can_sign_a_receipt(tmp_path):
    ours, theirs = Authority.create(tmp_path / "ours"), Authority.create(tmp_path / "theirs")
    broker = ours.issue(Identity("broker", "convoy", "b1"), tmp_path / "b1")
    host = ours.issue(Identity("host", "ash", "ash-1"), tmp_path / "host")
    stranger = theirs.issue(Identity("broker", "convoy", "b1"), tmp_path / "stranger")
    receipt = sign(broker, 1, b"saved")
    assert is_genuine(broker, receipt)
    receipt.saved = b"more"
    assert not any(is_genuine(broker, each) for each in (receipt, sign(host, 1, b""), sign(stranger, 1, b"")))
