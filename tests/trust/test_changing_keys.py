"""The intermediate is replaced on a fleet at work, and every party changes its key."""

import json
import shutil
import ssl
import time
from http.client import HTTPSConnection

import pytest
from support.lab import GAIN, U, Y
from support.waiting import until

from convoy.client.api import Client
from convoy.errors import Refused, Unavailable
from convoy.fleet import configs
from convoy.fleet.fleet import Fleet
from convoy.wire.messages import requests
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import DAY_S, Credentials, Identity


def test_runs_go_on_while_all_keys_change_and_then_the_old_intermediate_admits_nobody_new(lab):
    gate = lab.write("gate", "")
    step = f'R[2] = R[3] + R[1] / 3 + t; if (R[3] > 1 && !access("{gate}", F_OK)) usleep(100000);'
    for supplier in "st":
        lab.fmu("m", [U, Y, GAIN], supplier=supplier, step=step)
    lab.up(brokers=3, more="defaults.seats = 9")
    fleet = Fleet(lab.dir)

    def operate(*words):
        return lab.convoy(*words, "--profile", lab.dir / "operator.toml").stdout.strip()

    def certificates():
        return {
            at.parent.name: Credentials.load(at).certificate for at in lab.dir.glob("nodes/*/credentials")
        }

    def batches(profile):
        with Client(profile, timeout_s=3) as client:
            return client.batches()

    away = lab.folder / "away.toml"
    lab.convoy("join", operate("invite", "viewer", "korvath"), "-o", away, "--name", "away", "--proxy", "")
    first_key = shutil.copytree(configs.credentials_of(away), lab.folder / "first")
    old, before = Authority.load(lab.dir / "nodes/broker-1/authority"), certificates()
    units = {"a": ("s/m", "parameters.gain = 2"), "b": ("t/m", "parameters.gain = 5")}
    run = lab.submit(lab.scenario("run", units, [("a.y", "b.u"), ("b.y", "a.u")], stop=1000))
    lab.wait(run, lambda status: (status["saved_step"] or 0) > 0)

    fleet.kill("broker-3")
    assert lab.convoy("rotate", lab.dir).returncode == 0
    until(
        lambda: [name for name, new in certificates().items() if new.key == before[name].key] == ["broker-3"]
    )
    until(lambda: "has reached broker-3." in operate("members"), 30)
    fleet.start("broker-3")
    until(lambda: all(Credentials.load(at).oldest > old.number for at in lab.dir.glob("nodes/*/credentials")))
    assert lab.wait(run, lambda status: True)["state"] != "finished"
    gate.unlink()
    assert lab.columns(run) == lab.reference() and lab.wait(run)["recoveries"] == []

    late, identity = lab.folder / "late.toml", Identity("customer", "korvath", "late")
    configs.write_client(late, old, identity, fleet.layout.brokers, {"proxy": ""})
    with pytest.raises(Unavailable, match="an intermediate that was replaced"):
        batches(late)
    assert batches(away) and Credentials.load(configs.credentials_of(away)).certificate.number > old.number

    until(lambda: {each["keys"] for each in json.loads(operate("members", "--json"))["members"]} == {2}, 30)
    listing = json.loads(operate("members", "--json"))
    for each in *listing["members"], *listing["brokers"]:
        assert 364 < (each["expires_at"] - time.time()) / DAY_S <= 365 and not each.get("has_root")
    tls = ssl.create_default_context(cafile=lab.dir / "authority/ca.pem")
    web = HTTPSConnection(fleet.layout.brokers["broker-1"], context=tls)
    web.request("GET", "/metrics", headers={"Authorization": f"Bearer {operate('broker', 'metrics-token')}"})
    page = web.getresponse().read().decode()
    web.close()
    assert 'convoy_member_expiry_timestamp_seconds{company="korvath",name="away"' in page
    assert "\nconvoy_certificate_expiry" in page and "\nconvoy_authority_expiry" in page

    operate("revoke", "korvath", "away")
    for _ in "its new key", "its first":
        with pytest.raises(Refused, match="revoked"):
            batches(away)
        shutil.copytree(first_key, configs.credentials_of(away), dirs_exist_ok=True)


def test_a_key_that_is_newer_than_the_backup_outlasts_a_rotation_and_a_restore(lab):  # bug 1620
    lab.fmu("m", [Y])
    lab.up(brokers=1)
    fleet, node = Fleet(lab.dir), lab.dir / "nodes/broker-1"

    def rotate():
        lab.convoy("rotate", lab.dir)
        number = Authority.load(node / "authority").number
        until(lambda: Credentials.load(node / "credentials").oldest == number, 30)

    def list_brokers():
        with Client(lab.dir / "operator.toml", timeout_s=5) as client:
            return client.session.ask(requests.GetBrokers(), requests.BrokerList).brokers

    fleet.kill("broker-1")
    backup = shutil.copytree(node / "data", lab.folder / "backup")
    fleet.start("broker-1")
    rotate()
    lab.convoy("members", "--profile", lab.dir / "operator.toml")
    rotate()
    fleet.kill("broker-1")
    shutil.rmtree(node / "data")
    backup.rename(node / "data")
    fleet.start("broker-1")
    assert list_brokers()


def test_a_key_that_was_issued_while_the_broker_ran_outlasts_a_rotation(lab):  # bug 2052
    lab.fmu("m", [Y])
    lab.up(brokers=1)
    late, own = lab.folder / "late.toml", lab.dir / "nodes/broker-1/credentials"
    old, brokers = Authority.load(lab.dir / "authority"), Fleet(lab.dir).layout.brokers
    configs.write_client(late, old, Identity("customer", "korvath", "late"), brokers, {"proxy": ""})
    (own / "issued.pem").write_text("-----BEGIN CERT")  # a copy that is under way
    until(lambda: "issued.pem: not" in own.with_name("log.txt").read_text())
    configs.tell_brokers(old, [own, configs.credentials_of(late)])
    lab.convoy("rotate", lab.dir).check_returncode()
    until(lambda: Credentials.load(own).oldest > old.number)
    until(lambda: not lab.convoy("batches", "--profile", late).returncode)
