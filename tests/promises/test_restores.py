"""On a real fleet, brokers that were restored or written off give no old answer, whoever is out of reach."""

import contextlib
import shutil
import socket
import sqlite3

import pytest
from msgspec import msgpack
from support.brokers import Cluster, until
from support.losses import reopen_all
from support.waiting import find

from convoy.log.model import Ledger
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


def ledger(cluster, name):
    with contextlib.closing(
        sqlite3.connect(f"file:{cluster.data(name)}/logs.sqlite?mode=ro", uri=True)
    ) as db:
        (data,) = db.execute("SELECT data FROM broker WHERE name = 'ledger'").fetchone()
    return msgpack.decode(data, type=Ledger)


def other_machine(lab):
    """The environment of a copy of the customer's profile, which hears nothing from now on."""
    shutil.copytree(lab.dir / "profile-credentials", lab.folder / "idle/profile-credentials")
    return {"CONVOY_PROFILE": str(shutil.copy(lab.dir / "profile.toml", lab.folder / "idle"))}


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


@pytest.mark.parametrize("hosts", ["dial them", "are away"])
def test_written_off_brokers_that_start_again_accept_no_batch(lab, hosts):
    cluster = Cluster(lab)
    cluster.finish()
    idle = other_machine(lab)
    cluster.fleet.kill(*BROKERS[:2])
    assert until(lambda: not cluster.operator("override", *BROKERS[:2], "--accept-loss").returncode, 60)
    reopen_all(lab.dir)
    cluster.finish()
    cluster.fleet.cut("broker-3", *["s"] * (hosts == "are away"))
    cluster.fleet.start(*BROKERS[:2])
    done = lab.convoy("submit", "batch.toml", env=idle)
    reason = "an operator has written broker-1 off" if hosts == "dial them" else "waiting for most hosts"
    assert done.returncode == 1 and reason in " ".join(done.stderr.split())


def test_hosts_learn_of_a_broker_that_is_added_after_a_restore(lab):
    cluster = Cluster(lab)
    back_up(cluster, "data")
    cluster.ask(*map(admin.SetRetention, range(100, 150)))
    lost = cluster.fleet.add_broker()
    assert until(lambda: "host connected" in cluster.log(lost), 60)
    cluster.fleet.kill(lost)
    restore(cluster)
    assert halts(cluster)
    assert until(lambda: not cluster.operator("override", "--accept-loss").returncode, 60)
    assert until(lambda: set(cluster.broker_states().values()) == {"up"}, 60)
    new = cluster.fleet.add_broker()
    assert until(lambda: "host connected" in cluster.log(new), 60)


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


def test_an_override_after_a_restore_needs_access_to_a_brokers_machine(lab):
    cluster = Cluster(lab)
    cluster.finish()
    back_up(cluster, "data", "credentials")
    cluster.fleet.kill("s")
    restore(cluster)
    cluster.fleet.wait_ready(*BROKERS)
    files = sorted(lab.dir.glob("nodes/*/credentials/override-code-*"))
    assert [file.stat().st_mode & 0o777 for file in files] == [0o600] * 3
    code, old_code = files[0].read_text(), next(lab.folder.glob("kept/*/*/override-code-*")).read_text()
    for file in files:  # as on the operator's own machine
        file.unlink()
    for words in [], ["--code", old_code]:
        refused = cluster.operator("override", "--accept-loss", *words)
        assert refused.returncode == 2 and "--code" in refused.stderr
    assert "Done" in cluster.operator("override", "--accept-loss", "--code", code).stdout
    assert not any(code.strip() in cluster.log(name) for name in BROKERS)


def test_a_harmless_write_off_lets_no_backup_overwrite_a_newer_disk(lab):  # bug 540
    cluster = Cluster(lab)
    cluster.finish()
    back_up(cluster, "data", "credentials")
    _, (run,) = cluster.finish()
    back_up(cluster, "data", "credentials", to="newer")
    cluster.fleet.kill("s")
    forget_receipts(cluster)
    for names in BROKERS, ["broker-1"]:  # after the second, broker-3's will be the only disk in question
        restore(cluster, names)
        cluster.fleet.wait_ready(*BROKERS)
        assert until(lambda: set(cluster.broker_states().values()) == {"up"}, 60)
    cluster.fleet.kill("broker-2")
    assert until(lambda: "No log is at risk" in cluster.operator("override", "broker-2").stdout, 60)
    assert not cluster.operator("override", "broker-2", "--accept-loss").returncode
    assert until(lambda: cluster.broker_states()["broker-1"] == "up", 60)
    restore(cluster, ["broker-3"], "newer")
    assert until(lambda: cluster.broker_states()["broker-3"] in ("up", "data lost"), 60)
    cluster.fleet.start("s")
    assert until(lambda: cluster.broker_states()["broker-1"] == "data lost", 60)
    assert until(lambda: not cluster.operator("override", "--accept-loss").returncode, 60)
    assert until(lambda: cluster.states(run) == {run: "finished"}, 30), cluster.states(run)


@pytest.mark.parametrize("replaced", [["broker-2"], ["broker-1", "broker-2"]], ids=["one", "all its peers"])
def test_a_backup_with_an_undone_removal_shuts_no_broker_out(lab, replaced):  # bug 402
    def all_are_up():
        return cluster.broker_states() == dict.fromkeys(BROKERS, "up")

    cluster = Cluster(lab)
    _, (run,) = cluster.finish()
    back_up(cluster, "data")
    replacements = []
    for name in replaced:
        replacements.append(cluster.fleet.add_broker())
        cluster.ask(admin.RemoveBroker(name))
        assert until(lambda name=name: name not in cluster.brokers(), 60)
        cluster.fleet.kill(name)
    cluster.fleet.kill(replacements.pop())
    cluster.ask(admin.SetRetention(100))  # so that broker-3 has saved the removal
    cluster.fleet.kill(*BROKERS, *replacements)
    shutil.copytree(cluster.data("broker-3"), lab.folder / "later/broker-3/data")
    restore(cluster)
    assert halts(cluster)
    assert until(lambda: not cluster.operator("override", "--accept-loss").returncode, 60)
    assert until(all_are_up, 60)
    reopen_all(lab.dir)
    cluster.finish()
    assert until(lambda: ledger(cluster, "broker-1").lineage.closed, 60)
    restore(cluster, ["broker-3"], "later")
    assert until((cluster.data("broker-3") / "undone.sqlite").exists, 60)
    assert until(all_are_up, 60), cluster.broker_states()
    cluster.fleet.kill("broker-1")
    cluster.finish()
    assert cluster.rows(run) == 11


def test_moved_brokers_that_go_back_to_their_old_machines_find_each_other(lab):  # bug 546
    cluster = Cluster(lab)
    back_up(cluster, "data")
    with socket.socket() as first, socket.socket() as second:  # the new machines, which answer nobody
        for name, dead in ("broker-1", first), ("broker-2", second):
            dead.bind(("127.0.0.1", 0))
            cluster.ask(admin.AddBroker(name, f"127.0.0.1:{dead.getsockname()[1]}", name))
        _, (run,) = cluster.finish()
        restore(cluster, BROKERS[:2])
        assert until(lambda: not cluster.operator("override", "--accept-loss", timeout=60).returncode, 60)
        assert until(lambda: cluster.states(run) == {run: "finished"}, 60), cluster.states(run)


def test_an_override_names_the_stores_of_an_undone_time_before_it_gives_their_batches_up(lab):  # bug 640
    cluster = Cluster(lab)
    back_up(cluster, "data")
    added = cluster.fleet.add_broker()
    cluster.ask(admin.RemoveBroker("broker-2"))
    assert until(lambda: "broker-2" not in cluster.brokers(), 60)
    cluster.finish()
    cluster.fleet.kill(*BROKERS, added)
    for name in (later := ["broker-1", "broker-3", added]):
        shutil.copytree(cluster.data(name), lab.folder / "later" / name / "data")
    restore(cluster)
    assert halts(cluster)
    assert until(lambda: not cluster.operator("override", "--accept-loss").returncode, 60)
    reopen_all(lab.dir)
    cluster.finish()
    assert until(lambda: ledger(cluster, "broker-2").lineage.closed, 60)
    restore(cluster, later, "later")  # broker-2 runs on, and has never heard of the added one
    assert until(lambda: all((cluster.data(name) / "undone.sqlite").exists() for name in later), 60)
    assert halts(cluster)
    assert until(lambda: "left only on broker-1, broker-3," in cluster.operator("override").stdout, 60)


def test_backups_from_before_an_accepted_loss_give_back_the_runs_that_only_they_hold(lab):
    cluster = Cluster(lab, brokers="replicas = 1")
    batch, runs = cluster.finish(6)
    back_up(cluster, "data")
    for names in BROKERS, BROKERS[1:]:
        restore(cluster, names)
        assert halts(cluster)
        assert until(lambda: not cluster.operator("override", "--accept-loss").returncode, 60)
        assert until(lambda: cluster.states(batch) == dict.fromkeys(runs, "finished"), 60)
        assert until(lambda: ledger(cluster, "broker-1").lineage.closed, 60)
    assert (cluster.data("broker-3") / "undone.sqlite").exists()
    assert {cluster.rows(run) for run in runs} == {11}


def test_a_restore_brings_a_removed_broker_back_though_a_loss_was_accepted_in_between(lab):  # bug 652
    cluster = Cluster(lab)
    back_up(cluster, "data")
    added = cluster.fleet.add_broker()
    cluster.ask(admin.RemoveBroker("broker-3"))
    assert until(lambda: "broker-3" not in cluster.brokers(), 60)
    for stopped, restored in ("broker-3", BROKERS[:2]), (added, BROKERS):
        cluster.fleet.kill(stopped)
        restore(cluster, restored)
        assert until(lambda: "data lost" in cluster.broker_states().values(), 60)
        assert until(lambda: not cluster.operator("override", "--accept-loss").returncode, 60)
        reopen_all(lab.dir)
        cluster.finish()
    assert until(lambda: cluster.broker_states() == dict.fromkeys(BROKERS, "up"), 60)
    assert not list(find(lab.dir, "written-off")), "such a notice has broker-3 turn callers away"
