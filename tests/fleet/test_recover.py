"""`convoy broker recover` on real processes and real files."""

import asyncio
import json
import re
import shutil
import signal
import sqlite3
import tomllib
from contextlib import closing, contextmanager
from unittest.mock import patch

import pytest
import tomli_w
from sim.archive.world import ArchivingCluster
from support.archives import archived
from support.fleets import convoy
from support.front import ring
from support.lab import U, Y
from support.net import own_addresses
from support.waiting import until

from convoy.broker.recover import old_store
from convoy.broker.storage.sqlite_store import Disk
from convoy.cli.admin.recover import _show_next_steps
from convoy.client.api import Client
from convoy.errors import ConvoyError, Refused
from convoy.fleet import deploy, processes, recovering
from convoy.fleet.fleet import Fleet
from convoy.fleet.recovering import Order
from convoy.host.base import checked_file
from convoy.host.owner.heard_closings import Heard
from convoy.log.model import Batch
from convoy.wire.link import enrolment
from convoy.wire.link.enrolment import Invitation
from convoy.wire.link.route import Route
from convoy.wire.trust.identity import Credentials

STEP = "R[2] += h * (1 + R[1] - R[2] / 3);"


def contents(folder):
    return {
        path: (path.read_bytes(), path.stat().st_mtime_ns) for path in folder.rglob("*") if path.is_file()
    }


def describe(path, more=""):
    """Every such deployment has the same names and the same folder for witnesses."""
    lines = [f'witness = "{path.parent}/witness"', more]
    for name, address in zip("abc", own_addresses(3), strict=True):
        lines += [f"[brokers.{name}]", f'address = "{address}"', f'listen = "{address}"']
    path.write_text("\n".join(lines))
    return path


@contextmanager
def nodes():
    """Gives a function that starts a broker or a host from its folder."""
    homes = []

    def start(role, home):
        homes.append(home)
        processes.start(home, "convoy", role, "--config", str(home / f"{role}.toml"))

    try:
        yield start
    finally:
        processes.send(homes, signal.SIGKILL)


def test_a_run_outlives_the_loss_of_a_majority_once_its_supplier_and_its_customer_have_moved(lab, tmp_path):
    lab.fmu("lag", [U, Y], step=STEP)
    gate = lab.gate(100)
    old, new = tmp_path / "old", tmp_path / "new"
    deploy.write(describe(tmp_path / "old.toml"), old)
    hosts = {supplier: tmp_path / f"host-{supplier}" for supplier in ("s", "gate")}
    ada, bob = tmp_path / "ada.toml", tmp_path / "bob.toml"

    def invitation(cluster, role, company):
        return json.loads(
            convoy("invite", role, company, "--json", profile=cluster / "operator.toml").stdout
        )["invitation"]

    def status():
        with Client(ada) as client:
            return client.status(run)[0]

    with nodes() as start:
        for name in "abc":
            start("broker", old / f"machines/{name}/{name}-1")
        for supplier, home in hosts.items():
            home.mkdir()
            brokers = tomllib.loads((old / "operator.toml").read_text())["brokers"]
            (home / "host.toml").write_text(
                f'name = "{supplier}-1"\nsupplier = "{supplier}"\ndata = "data"\ncredentials = "keys"\n'
                f'models = "{lab.folder}/models/{supplier}"\ncores = 64\n[brokers]\n{tomli_w.dumps(brokers)}'
                '[defaults]\n# Agreed with them\ncustomers = ["korvath"]\nparameters = ["*"]\n'
                + f'shared_paths = ["{lab.folder}/gate"]\nhang_timeout_s = 3600\nseats = 9\n'
                * (supplier == "gate")
            )
            joined = Invitation.parse(invitation(old, "host", supplier))
            asyncio.run(enrolment.join(joined, f"{supplier}-1", home / "keys", Route("")))
            start("host", home)
        convoy("join", invitation(old, "customer", "korvath"), "-o", ada)
        until(lambda: all((home / "data/ready").exists() for home in hosts.values()))
        scenario = lab.scenario("run", {"a": "lag"}, step=1, stop=300, more=gate.unit("a.u"))
        run = json.loads(convoy("submit", scenario, "--json", profile=ada).stdout)["runs"][0]["id"]
        until(lambda: gate.reached(status()))
        convoy("token", "new", "nightly", "--scope", "read", profile=ada)
        assert "nightly" in convoy("token", "list", profile=ada).stdout
        survivor = old / "machines/a/a-1"
        recover = "broker", "recover", describe(tmp_path / "new.toml"), survivor, "-o", new
        assert "a broker runs on it" in convoy(*recover, expect=2).stderr

        homes = list(old.glob("machines/*/*-1"))
        processes.send(homes, signal.SIGKILL)
        until(lambda: not any(map(processes.is_running, homes)))
        for name in "bc":
            shutil.rmtree(old / "machines" / name)
        before = contents(survivor)
        said = convoy(*recover).stdout
        assert (
            "1 unfinished" in said and "convoy invite customer korvath" in said and "invite host s " in said
        )
        assert contents(survivor) == before
        assert "a new cluster needs a new folder" in convoy(*recover, expect=2).stderr

        for name in "abc":
            shutil.copytree(new / f"recovered/{name}-1", new / f"machines/{name}/{name}-1/data")
            start("broker", new / f"machines/{name}/{name}-1")
        stale = shutil.copytree(tmp_path / "ada-credentials", tmp_path / "stale")
        text = invitation(new, "customer", "korvath")
        assert "convoy join --move" in convoy("join", text, "-o", ada, expect=2).stderr
        for _ in range(2):
            convoy("join", "--move", text, "-o", ada)
        assert 0 < status().saved_step <= 100
        assert "nightly" not in convoy("token", "list", profile=ada).stdout
        assert Credentials.load(stale).ca != Credentials.load(tmp_path / "ada-credentials").ca
        convoy("join", invitation(new, "customer", "rival"), "-o", bob)
        assert (
            "no run or batch"
            in convoy("results", run, "--partial", "-o", "x.csv", profile=bob, expect=2).stderr
        )

        gate.release()
        for supplier, home in hosts.items():
            text = invitation(new, "host", supplier)
            assert "stop it first" in convoy("host", "move", text, cwd=home, expect=2).stderr
            processes.send([home], signal.SIGKILL)
            until(lambda home=home: not processes.is_running(home))
            for _ in range(2):
                convoy("host", "move", text, cwd=home)
            assert [each.name for each in home.glob("keys/former-clusters/*")] == [
                Credentials.load(stale).cluster
            ]
            assert "# Agreed with them\n" in (home / "host.toml").read_text()
            start("host", home)
        until(lambda: status().state == "finished")
        convoy("results", run, "-o", lab.folder / "out.csv", profile=ada)
    assert lab.read("out.csv") == lab.reference("--shared-path", lab.folder / "gate")


def test_a_host_brings_another_hosts_closing_to_a_cluster_that_has_no_record_of_it(lab, tmp_path):  # bug 4247
    lab.fmu("lag", [U, Y], step=STEP)
    lab.up(hosts=2)
    closer, mover = (lab.dir / "nodes" / name for name in ("s-1", "s-2"))
    file = closer / "host.toml"
    file.write_text(re.sub(r"customers = \[[^]]*\]", "customers = []", file.read_text()))

    def has_closing(heard):
        return heard and any(each.hosts == ("s-1",) and not each.terms.customers for each in heard.shared)

    until(lambda: has_closing(checked_file.read(mover / "data/heard-s-2", Heard)))
    lab.down()
    settings = tomllib.loads((mover / "host.toml").read_text()) | {"broker_networks": ["127.0.0.0/8"]}
    del settings["proxy"]  # the fleet's
    (mover / "host.toml").write_text(tomli_w.dumps(settings))
    deploy.write(describe(tmp_path / "new.toml"), new := tmp_path / "new")
    with nodes() as start:
        for name in "abc":
            start("broker", new / f"machines/{name}/{name}-1")
        invited = convoy("invite", "host", "s", "--json", profile=new / "operator.toml")
        convoy("host", "move", json.loads(invited.stdout)["invitation"], cwd=mover)
        (mover / "data/ready").unlink(missing_ok=True)
        start("host", mover)
        until((mover / "data/ready").exists)
        until(lambda: not checked_file.read(mover / "data/heard-s-2", Heard).brought)
        assert "limited by s-1" in convoy("host", "status", cwd=mover).stdout
        assert "is open to korvath" in convoy("host", "reopen", "lag", cwd=mover).stdout


def test_a_fleet_is_recovered_from_its_archive_and_one_broker(lab, tmp_path):
    lab.fmu("lag", [U, Y], step=STEP)
    lab.up(brokers=3, archive="archive")
    rows = lab.columns(run := lab.submit(lab.scenario("run", {"a": "lag"})))
    with Client(lab.dir / "profile.toml") as client:
        until(lambda: client.batches()[0].is_archived)
    lab.down()
    recover = "broker", "recover", "--fleet", "fleet.toml", lab.dir / "nodes/broker-2"
    report = json.loads(convoy(*recover, "-o", "part", "--json", cwd=lab.folder, expect=1).stdout)
    assert report["lost"] == {"archived, and no archive that was given has it": [run]}

    before = contents(lab.folder / "archive")
    convoy(*recover, "--archive", "archive", "-o", tmp_path / "new", cwd=lab.folder)
    assert contents(lab.folder / "archive").items() > before.items()
    for path in before:
        path.unlink()
    lab.dir = Fleet.up(lab.folder / "fleet.toml", tmp_path / "new").folder
    assert lab.columns(run) == rows


@pytest.fixture
def order(tmp_path):
    """With one source, which holds no batch."""
    with closing(Disk("a-1", tmp_path / "backup", None)) as disk:
        disk.open()
        disk.commit(Batch([], {"other": b"\x80"}, None))
    return Order(describe(tmp_path / "sites.toml"), tmp_path / "new", False, [tmp_path / "backup"])


@pytest.mark.parametrize("where", ["broker.recover.recovery.Recovery.run", "fleet.configs.tell_brokers"])
def test_an_interrupted_recovery_is_no_source_and_its_repeat_starts_afresh(order, where):  # bugs 5267, 5269
    interrupt(order, where)
    root = (order.out / "authority/ca.pem").read_bytes()
    assert "tell_brokers" in where or not list(order.out.rglob("*.toml"))
    with pytest.raises(Refused, match="holds no deployment"):
        deploy.write(order.description, order.out)
    with pytest.raises(Refused, match="which is no source"):
        recovering.recover(order._replace(stores=[order.out], out=order.out.with_name("other")))
    recovering.recover(order)
    roots = {path.read_bytes() for path in order.out.rglob("ca.pem")}
    assert len(roots) == 1 and root not in roots
    deploy.write(order.description, order.out)
    assert "is_recovered = true" in (order.out / "machines/a/a-1/broker.toml").read_text()


def interrupt(order, where):
    with (
        patch(f"convoy.{where}", side_effect=OSError(28, "No space left on device", "here")),
        pytest.raises(ConvoyError, match="No space" + ".*repeat the command" * ("Recovery" in where)),
    ):
        recovering.recover(order)


@pytest.mark.parametrize(
    ("where", "out"),
    [
        ("broker.recover.new_stores.NewStores.finish", "new"),
        ("broker.recover.new_stores.NewStores.finish", "elsewhere"),
        ("fleet.configs.tell_brokers", "new"),
    ],
)
def test_an_interrupted_recoverys_folder_in_an_archive_is_no_source(tmp_path, where, out):  # bug 5268
    archived(old := ArchivingCluster(), [ring(1)])
    archive = tmp_path / "archive"
    for key, data in old.stores[0].objects.items():
        (archive / key).parent.mkdir(parents=True, exist_ok=True)
        (archive / key).write_bytes(data)
    described = describe(tmp_path / "sites.toml", f'archive = "{archive}"\narchive_is_redundant = true')
    order = Order(described, tmp_path / "new", False, [], [str(archive)])
    interrupt(order, where)
    [half] = {path.name.removeprefix("cluster-") for path in archive.iterdir()} - {old.id}
    order = order._replace(out=tmp_path / out)
    with pytest.raises(Refused, match=f"has nothing of {half}"):
        recovering.recover(order._replace(clusters=[half]))
    assert recovering.recover(order).runs == {"finished": 1}
    with pytest.raises(Refused, match="choose with --cluster"):  # one that has ended is a cluster
        recovering.recover(order._replace(out=tmp_path / "third"))


def test_a_recovered_broker_takes_no_store_of_the_old_cluster(order, tmp_path):
    recovering.recover(order)
    home = order.out / "machines/a/a-1"
    shutil.copytree(tmp_path / "backup", home / "data")
    assert "is of another cluster" in convoy("broker", "--config", home / "broker.toml", expect=2).stderr
    disk = Disk("a-1", order.out / "recovered/a-1", None, cluster="old")
    with closing(disk), pytest.raises(Refused, match="is of another cluster"):
        disk.open()


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda order: {"stores": []}, "name what is left"),
        (lambda order: {"stores": [order.out.with_name("typo")]}, "no such folder"),
        (lambda order: {"stores": [order.out.parent]}, "lie within each other"),
        (lambda order: {"stores": [order.description]}, "not a broker's store"),
        (lambda order: {"archives": ["typo"]}, "no such folder"),
        (lambda order: {"archives": [str(order.description)]}, "has no `archive`"),
        (lambda order: {"archives": [str(order.stores[0])]}, "has nothing of any cluster"),
    ],
)
def test_a_source_that_is_none_is_refused(order, change, message):
    with pytest.raises(Refused, match=message):
        recovering.recover(order._replace(**change(order)))


def test_a_suppliers_vault_gets_no_new_secret_unasked(order, tmp_path):  # bug 5281
    supplier = f'[suppliers.s]\nmachines = ["sim"]\nmodels = "/models"\nvault = "{tmp_path}/vault"\n'
    describe(order.description, supplier)
    with pytest.raises(Refused, match=r"suppliers\.s: set vault_secret.*authority/vault-secret-s"):
        recovering.recover(order)
    describe(order.description, f'{supplier}vault_secret = "{"x" * 32}"')
    recovering.recover(order)
    assert "x" * 32 in (order.out / "machines/sim/s-sim/host.toml").read_text()


def test_stores_are_found_behind_links(order, tmp_path):
    (links := tmp_path / "links").mkdir()
    (links / "north").symlink_to(order.stores[0])
    (links / "loop").symlink_to(links)
    assert old_store.find(links) == [links / "north/logs.sqlite"]


def test_a_store_of_a_later_release_is_refused(order):
    with closing(sqlite3.connect(order.stores[0] / "logs.sqlite")) as store:
        store.execute("PRAGMA user_version = 2")
    with pytest.raises(Refused, match="needs a newer Convoy"):
        recovering.recover(order)


def test_a_deployed_customer_is_told_of_its_new_profile(order, capsys):  # bug 5861
    describe(order.description, 'customers = ["korvath"]')
    report = recovering.recover(order)
    report.customers = ["invited", "korvath"]
    _show_next_steps(report, order.out, order.out / "recovered")
    assert re.findall(r"customers/\w+\.toml", capsys.readouterr().out) == ["customers/korvath.toml"]
