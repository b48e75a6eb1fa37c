"""On a real fleet, brokers that were restored give no old answer, whoever is out of reach."""

import contextlib
import shutil
import socket

import pytest
from support.brokers import Cluster, until

from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq

BROKERS = ["broker-1", "broker-2", "broker-3"]
pytestmark = pytest.mark.heavy


def back_up(cluster, *folders, to="kept"):
    """All at one moment, or the claims on a later backup would show that an earlier one is old."""
    cluster.fleet.kill(*BROKERS)
    for name in BROKERS:
        for folder in folders:
            shutil.copytree(cluster.data(name).with_name(folder), cluster.lab.folder / to / name / folder)
    cluster.start(*BROKERS)


def restore(cluster, names=BROKERS, source="kept"):
    cluster.fleet.kill(*names, lose_memory=True)
    for kept in (each for name in names for each in (cluster.lab.folder / source / name).iterdir()):
        shutil.rmtree(target := cluster.data(kept.parent.name).with_name(kept.name))
        shutil.copytree(kept, target)
    cluster.fleet.start(*names)


def halts(cluster):
    return until(lambda: set(cluster.broker_states().values()) == {"data lost"}, 60)


def forget_receipts(cluster, folders="*-credentials"):
    kept = list(cluster.lab.dir.glob(f"{folders}/receipts-*"))
    assert kept
    for path in kept:
        path.unlink()


def test_restored_data_is_noticed_with_no_host_and_no_client(lab):
    cluster = Cluster(lab)
    back_up(cluster, "data")
    cluster.finish()
    cluster.fleet.kill("s")
    forget_receipts(cluster)
    restore(cluster)
    assert halts(cluster)


def test_restored_machines_wait_for_a_host_which_knows_even_with_its_data_emptied(lab):
    cluster = Cluster(lab)
    _, (run,) = cluster.finish()
    invitation = lab.convoy("invite", "customer", "korvath", "--profile", cluster.fleet.operator_profile)
    assert not lab.convoy(
        "join", invitation.stdout.strip(), "--name", "leaver", "-o", "leaver.toml"
    ).returncode
    assert not lab.convoy("results", run, "-o", "before.csv", "--profile", "leaver.toml").returncode
    back_up(cluster, "data", "credentials")
    cluster.ask(admin.Revoke("korvath", "leaver"))
    cluster.finish(stop=100)
    (file,) = lab.dir.glob("nodes/s-1/credentials/receipts-*")
    written = file.stat().st_mtime_ns
    cluster.finish()
    assert until(lambda: file.stat().st_mtime_ns != written, 60)
    cluster.fleet.kill("s")
    cluster.empty("s-1")
    forget_receipts(cluster)
    restore(cluster)
    denied = lab.convoy("results", run, "-o", "after.csv", "--profile", "leaver.toml")
    assert denied.returncode == 1 and "most hosts to dial" in " ".join(denied.stderr.split())
    assert "missing: s-1" in cluster.ask(rq.GetBrokers())[0].doubt
    cluster.fleet.start("s")
    assert halts(cluster)


def test_a_client_shows_the_loss_of_a_batch_that_no_host_heard_of(lab):
    cluster = Cluster(lab)
    cluster.finish()
    cluster.fleet.kill("s")
    back_up(cluster, "data", "credentials")
    batch, _ = cluster.submit()
    restore(cluster)
    cluster.fleet.start("s")
    assert until(lambda: cluster.ask(rq.GetBrokers(current=True))[0].doubt is None, 60)
    asked = lab.convoy("status", batch)
    assert asked.returncode == 1 and "saved data may be missing" in " ".join(asked.stderr.split())


@pytest.mark.parametrize("flaw", ["damaged", "deleted", "unwritable"])
def test_a_host_that_could_not_keep_its_receipts_vouches_for_no_restore(lab, flaw):
    cluster = Cluster(lab)
    cluster.finish()
    cluster.fleet.kill("s")  # first, or it could get a receipt that is newer than the backup
    back_up(cluster, "data", "credentials")
    (file,) = lab.dir.glob("nodes/s-1/credentials/receipts-*")
    older = file.read_bytes()
    cluster.fleet.start("s")
    cluster.fleet.wait_ready("s")
    while flaw == "unwritable" and not file.is_dir():  # which stops root too
        file.unlink()
        with contextlib.suppress(FileExistsError):
            file.mkdir()
    _, (run,) = cluster.finish()
    if flaw == "unwritable":
        assert until(lambda: "cannot write" in (file.parent.parent / "log.txt").read_text(), 30)
    cluster.fleet.kill("s")
    if flaw == "unwritable":
        file.rmdir()
    file.write_bytes(older if flaw == "unwritable" else older[:-9])
    if flaw == "deleted":
        file.unlink()
    forget_receipts(cluster)
    restore(cluster)
    cluster.fleet.start("s")
    cluster.fleet.wait_ready("s")
    denied = lab.convoy("status", run)
    assert denied.returncode == 1 and "most hosts to dial" in " ".join(denied.stderr.split()), denied.stderr
    assert "missing: s-1" in cluster.ask(rq.GetBrokers())[0].doubt


def test_vouching_needs_access_to_a_brokers_machine(lab):
    cluster = Cluster(lab)
    cluster.finish()
    back_up(cluster, "data", "credentials")
    cluster.fleet.kill("s")
    restore(cluster)
    cluster.fleet.wait_ready(*BROKERS)
    files = sorted(lab.dir.glob("nodes/*/credentials/machine-code-*"))
    assert [file.stat().st_mode & 0o777 for file in files] == [0o600] * 3
    code, old_code = files[0].read_text(), next(lab.folder.glob("kept/*/*/machine-code-*")).read_text()
    for file in files:  # as on the operator's own machine
        file.unlink()
    for words in [], ["--code", old_code]:
        refused = cluster.operator("vouch", *words)
        assert refused.returncode == 2 and "--code" in refused.stderr
    assert "for current" in cluster.operator("vouch", "--code", code).stdout
    assert not any(code.strip() in cluster.log(name) for name in BROKERS)


def test_moved_brokers_that_go_back_to_their_old_machines_find_each_other(lab):  # bug 546
    cluster = Cluster(lab)
    back_up(cluster, "data")
    with socket.socket() as first, socket.socket() as second:  # the new machines, which answer nobody
        for name, dead in ("broker-1", first), ("broker-2", second):
            dead.bind(("127.0.0.1", 0))
            cluster.ask(admin.AddBroker(name, f"127.0.0.1:{dead.getsockname()[1]}", name))
        cluster.finish()
        restore(cluster, BROKERS[:2])
        assert halts(cluster), "each has heard that the other has forgotten too"
