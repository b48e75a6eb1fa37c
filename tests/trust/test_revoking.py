"""A revocation holds on a real fleet: against a wrong date, a restore, and a download under way."""

import http.client
import json
import ssl
import time

import pytest
from support.brokers import Cluster, until
from support.lab import var

from convoy.fleet import configs
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import Credentials, Identity


def operate(cluster, *words):
    done = cluster.lab.convoy(*words, "--profile", cluster.fleet.operator_profile)
    assert not done.returncode, done.stderr
    return done.stdout


def invite(cluster, role="customer"):
    return json.loads(operate(cluster, "invite", role, "korvath", "--uses", 5, "--json"))["invitation"]


def join(cluster, invitation, name, profile):
    return cluster.lab.convoy("join", invitation, "--name", name, "-o", profile, "--proxy", "")


def test_a_restore_brings_back_neither_a_member_nor_its_invitation(lab):
    cluster = Cluster(lab, 1)
    invitation = invite(cluster)
    join(cluster, invitation, "leaver", "leaver.toml").check_returncode()
    assert "choose another name" in join(cluster, invitation, "leaver", "twin.toml").stderr
    cluster.back_up("broker-1")
    operate(cluster, "revoke", "korvath", "leaver")
    cluster.stop("broker-1")
    cluster.restore("broker-1")
    cluster.fleet.start("broker-1")
    assert until(lambda: cluster.broker_states() == {"broker-1": "data lost"}, 30)
    assert "revoked" in lab.convoy("batches", "--profile", "leaver.toml").stderr
    assert join(cluster, invitation, "another", "again.toml").returncode


def test_credentials_that_were_issued_with_a_wrong_date_are_revoked(lab, monkeypatch):
    cluster = Cluster(lab, 1)
    authority, who = Authority.load(lab.dir / "authority"), Identity("customer", "korvath", "early")
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda now=time.time: now() + 7200)
        configs.write_client(
            lab.folder / "early.toml", authority, who, cluster.fleet.layout.brokers, {"proxy": ""}
        )
    assert Credentials.load(lab.folder / "early-credentials").certificate.holder.issued_unix_s > time.time()
    lab.convoy("batches", "--profile", "early.toml").check_returncode()
    assert (
        "choose another name" in join(cluster, invite(cluster), "engineer", "twin.toml").stderr
    )  # never dialled
    operate(cluster, "revoke", "korvath", "--all")
    assert "revoked" in lab.convoy("batches", "--profile", "early.toml").stderr


@pytest.mark.parametrize("end", ["revoked", "signed out"])
def test_a_download_ends_with_its_readers_right_to_it(lab, end):
    lab.fmu(
        "wide",
        [var(f"y{n}", n, "output") for n in range(1, 21)],
        step="for (int i = 1; i < 21; i++) R[i] += h / i;",
    )
    cluster = Cluster(lab, 1)
    run = lab.submit(lab.scenario("night", {"a": "wide"}, step=0.01, stop=1000))
    assert lab.wait(run)["state"] == "finished"
    join(cluster, invite(cluster, "viewer"), "leaver", "leaver.toml").check_returncode()

    def ask(*request):
        context = ssl.create_default_context(cafile=lab.folder / "leaver-credentials/ca.pem")
        link = http.client.HTTPSConnection(
            cluster.fleet.layout.brokers["broker-1"], timeout=60, context=context
        )
        link.request(*request)
        return link.getresponse()

    def sign_in(profile):
        url = lab.convoy("dashboard", "--direct", "--no-open", "--profile", profile).stdout.strip()
        with ask(
            "POST", "/login", json.dumps(url.partition("#login=")[2]), {"Content-Type": "application/json"}
        ) as login:
            return {"Cookie": login.headers["Set-Cookie"].partition(";")[0]}

    def download(cookie):
        return ask("GET", f"/api/download?id={run}&format=csv", None, cookie)

    cookie = sign_in("leaver.toml")
    with download(cookie) as revoked, download(sign_in(cluster.fleet.profile)) as colleague:
        if end == "revoked":
            operate(cluster, "revoke", "korvath", "leaver")
        else:
            with ask("POST", "/logout", "null", cookie | {"Content-Type": "application/json"}) as logout:
                assert logout.status == 200
        with pytest.raises((OSError, http.client.IncompleteRead)):
            revoked.read()
        assert len(colleague.read()) > 30 << 20  # far more than the sockets hold


def test_a_revocation_that_could_not_be_noted_is_noted_once_it_can_be(lab):
    cluster = Cluster(lab, 1)
    file = cluster.data("broker-1").with_name("credentials") / "revoked.json"
    join(cluster, invite(cluster), "leaver", "leaver.toml").check_returncode()
    before = set(file.parent.glob(".*"))
    file.mkdir()  # so that not even root can write it
    operate(cluster, "revoke", "korvath", "leaver")
    assert until(lambda: "cannot note" in (file.parent.parent / "log.txt").read_text(), 30)
    file.rmdir()
    assert until(file.exists, 20) and "leaver" in file.read_text()
    assert until(lambda: set(file.parent.glob(".*")) == before, 5), "a draft was left behind"
