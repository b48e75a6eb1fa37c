"""Brokers that may be clones delete nothing from the archive, and the real ones are seldom in doubt."""

import pytest
from sim.archive.test_seeds import always
from sim.archive.world import ArchivingCluster, FakeStore
from support import toys
from support.archives import DAY_S, archived, await_archiving, batches, trouble
from support.front import OPERATOR, batch_of, ring
from support.restores import back_up, cut, reboot

from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq

ROWS = toys.lockstep(ring())


def test_after_an_override_batches_are_archived_but_no_file_is_replaced_until_a_claim():
    cluster = ArchivingCluster()
    backups, runs, [store] = back_up(cluster), archived(cluster, [ring()] * 2), cluster.stores
    before = store.list(batch_of(runs))
    cluster.restore(backups)
    cluster.accept_loss()
    archived(cluster, [ring(1)])
    cluster.demand(rq.Delete(runs[0]))
    cluster.run(30)
    assert store.list(batch_of(runs)) == before and "claim-archive" in trouble(cluster)
    cluster.demand(admin.ClaimArchive(), who=OPERATOR)
    cluster.until(lambda: not any("/rows-" in each.key and each.key in store.objects for each in before))
    assert cluster.rows(runs[1]) == ROWS and not trouble(cluster)


def test_machines_that_restart_in_turn_need_no_claim():
    cluster = ArchivingCluster()
    runs = archived(cluster, [ring(1)])
    cluster.boot += 1
    for name in cluster.live():
        reboot(cluster, [name])
        cluster.run(3)
    cluster.demand(rq.Delete(batch_of(runs)))
    cluster.until(lambda: not cluster.stores[0].files())


def test_after_a_power_cut_batches_are_archived_and_mended_and_only_deleting_waits_for_a_claim():
    cluster = ArchivingCluster(archives=2)
    runs, (first, second) = archived(cluster, [ring(1)]), cluster.stores
    second.delete(second.files())
    cluster.boot += 1
    reboot(cluster, cluster.live())
    cluster.run(15)
    assert first.files() == second.files()
    cluster.demand(admin.SetRetention(1 / DAY_S), who=OPERATOR)
    archived(cluster, [ring(1)])
    cluster.run(20)
    assert first.list(batch_of(runs)) and "claim-archive" in trouble(cluster)
    assert "suspended" not in cluster.demand(admin.ClaimArchive(), who=OPERATOR).text
    cluster.until(lambda: not (first.files() or second.files() or trouble(cluster)))


def test_a_first_archive_needs_no_claim_for_an_earlier_power_cut():
    cluster = ArchivingCluster(archives=0)
    cluster.run(3)
    cluster.boot += 1
    for archives in {}, {"first": FakeStore()}:
        cluster.use(archives)
        reboot(cluster, cluster.live())
        cluster.run(10)
    archived(cluster, [ring(1)])


def test_a_trial_of_the_upgrade_leaves_an_empty_archive_to_the_real_brokers(monkeypatch):
    with monkeypatch.context() as older_build:
        older_build.setattr("convoy.broker.upkeep.ownership.Ownership.review", always(None))
        cluster = ArchivingCluster(archives=0)
        cluster.finish(runs := cluster.submit([ring()]))
    cluster.use({"empty": (store := FakeStore())})
    trial = cluster.on_trial(back_up(cluster))
    trial.run(20)
    assert not store.objects and "claim-archive" in trouble(trial)
    reboot(cluster, cluster.live())
    cluster.run(10)
    cluster.demand(admin.ClaimArchive(), who=OPERATOR)
    await_archiving(cluster)
    assert cluster.rows(runs[0]) == ROWS


def test_the_real_brokers_do_not_repeat_what_a_clone_deleted_before_it_archived_a_batch():
    cluster = ArchivingCluster()
    cluster.run(3)
    [store], cluster.stores[0].fault = cluster.stores, "down"
    cluster.finish(runs := cluster.submit([ring()] * 2))
    cluster.run(3)
    trial = cluster.on_trial(back_up(cluster), "home")
    trial.demand(rq.Delete(runs[0]))
    store.fault = None
    await_archiving(trial)
    cluster.run(20)
    cluster.demand(admin.ClaimArchive(), who=OPERATOR)
    await_archiving(cluster)
    cluster.run(20)
    assert [cluster.rows(run) for run in runs] == [ROWS] * 2


WITH_MEMORY = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 2842: it has the real boot ids"
)


@pytest.mark.parametrize("boot", [1, pytest.param(0, marks=WITH_MEMORY)])
def test_a_clone_that_needs_no_override_deletes_nothing_while_the_real_brokers_are_down(boot):
    cluster, clone = ArchivingCluster(), ArchivingCluster(archives=0)
    runs = archived(cluster, [ring()])
    cluster.run(5)
    clone.use(cluster.archives)
    clone.boot = boot
    cut(clone, clone.hosts)
    clone.restore(back_up(cluster))
    clone.run(15)
    clone.ask(rq.Delete(batch_of(runs)))
    clone.run(30)
    assert cluster.stores[0].files()


@pytest.mark.parametrize("boot", [0, 1])
def test_a_trial_on_cloned_machines_deletes_nothing_while_the_real_brokers_are_down(boot):
    cluster = ArchivingCluster()
    backups = back_up(cluster)
    runs = archived(cluster, [ring()])
    trial = cluster.on_trial(backups, "home", boot)
    trial.until(lambda: batches(trial))
    trial.demand(rq.Delete(batch_of(runs)))
    trial.run(30)
    assert cluster.stores[0].files()


def test_the_real_brokers_do_not_repeat_what_a_clone_cancelled():
    cluster = ArchivingCluster()
    cut(cluster, cluster.hosts)
    runs = cluster.submit([ring(5000)])
    cluster.run(3)
    clone = ArchivingCluster(archives=0)
    clone.use(cluster.archives)
    clone.boot += 1
    cut(clone, clone.hosts)
    clone.restore(back_up(cluster))
    clone.run(15)
    clone.demand(rq.Cancel(runs[0]))
    await_archiving(clone)
    clone.run(3)
    cluster.run(70)
    assert cluster.status(runs)[0].state != "cancelled"
