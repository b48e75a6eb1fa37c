"""Whole brokers that have lost data, or the link to a supplier."""

import re

import pytest
from msgspec import msgpack
from support import toys
from support.front import OPERATOR, Cluster, ring

from convoy.log.model import DIRECTORY
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.receipts import Receipt, Saved


def back_up(cluster):
    return {name: machine.disk.platter.copy() for name, machine in cluster.machines.items()}


def restore(cluster, backups):
    for name, image in backups.items():
        cluster[name].kill()
        cluster[name].disk.swap(image)
    for name in backups:
        cluster[name].boot()


def states(cluster):
    return {broker.state for broker in cluster.demand(rq.GetBrokers(), who=OPERATOR).brokers}


def assert_halted_for_good(cluster):
    for _ in range(2):
        assert states(cluster) == {"data lost"}
        for request in admin.Vouch(), admin.GiveUp(["b3"], True), cluster.submission([ring(2)]):
            assert "convoy broker recover" in cluster.ask(request, who=OPERATOR).text
        restore(cluster, back_up(cluster))
        cluster.run(10)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("steps", [60, 300], ids=["finished since", "under way"])
def test_hosts_show_that_restored_brokers_lack_saved_steps(steps, seed):
    cluster = Cluster(seed, witness=False)
    (run,) = cluster.submit([ring(steps)])
    cluster.run(2)
    backups = back_up(cluster)
    cluster.run(6)
    restore(cluster, backups)
    (status,) = cluster.status([run])
    assert (status.state, status.saved_step) == ("stalled", None)
    cluster.run(5)
    assert f"of run {run} was saved" in cluster.status([run])[0].notes[0]
    assert "convoy broker recover" in cluster.ask(rq.GetRows(run, 0, 1000)).text
    assert_halted_for_good(cluster)


def test_a_batch_that_a_restore_has_lost_is_not_denied():
    cluster = Cluster(witness=False)
    cluster.finish(cluster.submit([ring(2)]))
    backups = back_up(cluster)
    (run,) = cluster.submit([ring(10_000)])
    cluster.run(3)
    restore(cluster, backups)
    reply = cluster.ask(rq.GetStatus([run]))
    assert not reply.refused and "the brokers have halted" in reply.text
    assert "of the directory was saved" in cluster.ask(rq.GetBatches(), who=OPERATOR).text
    cluster.run(2)
    assert_halted_for_good(cluster)


def test_a_restore_that_loses_nothing_needs_no_operator():
    cluster = Cluster(witness=False)
    runs = cluster.submit([ring(2)])
    cluster.finish(runs)
    cluster.run(2)
    restore(cluster, back_up(cluster))
    assert cluster.status(runs)[0].state == "finished"
    assert "in no doubt" in cluster.demand(admin.Vouch(), who=OPERATOR).text


@pytest.mark.parametrize("saved", [msgpack.encode(Saved(0, {DIRECTORY: (1 << 50, 7)})), b"nonsense"])
def test_a_receipt_that_no_broker_signed_halts_nothing(saved):
    cluster = Cluster()
    cluster.hosts["ash-1"].agent.receipts.keep(Receipt(1, saved, b"", b"forged"))
    cluster.hosts["ash-1"].hang_up()
    cluster.run(10)
    assert cluster.finish(cluster.submit([ring(2)]))[0].state == "finished"


def test_a_supplier_gets_receipts_for_its_own_runs_only():
    cluster = Cluster()
    (own,) = cluster.submit([toys.ring(["ash", "ash"], 5)])
    (shared,) = cluster.submit([ring(5)])
    cluster.finish([own, shared])
    cluster.run(2)

    def logs(host):
        kept = cluster.hosts[host].agent.receipts.all().kept
        named = {log for receipt in kept for log in msgpack.decode(receipt.saved, type=Saved).positions}
        return {log for log in named if not re.fullmatch("#[0-9a-f]{16}", log)}  # hashes, which name no run

    of_all = {DIRECTORY, "first record", shared}
    assert (logs("ash-1"), logs("birch-1")) == (of_all | {own}, of_all)


def test_a_supplier_cannot_tell_another_run_on_its_receipts_from_the_id():
    def masks():
        cluster = Cluster()
        runs = cluster.submit([toys.ring(["ash", "ash"], 5), ring(5)])
        cluster.finish(runs)
        cluster.run(2)
        kept = cluster.hosts["birch-1"].agent.receipts.all().kept
        named = {log for receipt in kept for log in msgpack.decode(receipt.saved, type=Saved).positions}
        return runs, {log for log in named if log.startswith("#")}

    (runs, first), (same_runs, second) = masks(), masks()
    assert runs == same_runs and len(first) == 2 and first.isdisjoint(second)


def test_the_logs_of_a_broker_that_stays_down_get_a_new_third_copy():
    cluster = Cluster(brokers=4)
    runs = cluster.submit([ring(2)] * 8)
    cluster.finish(runs)
    cluster["b1"].kill()
    cluster.run(290)
    assert any(cluster[name].runs() != set(runs) for name in cluster.live())
    cluster.until(lambda: all(cluster[name].runs() == set(runs) for name in cluster.live()), 20)
    cluster.run(2)
    cluster["b2"].kill()
    cluster["b1"].boot()
    cluster.finish(cluster.submit([ring(2)], "b3"))


@pytest.mark.parametrize("brokers", [3, 5])
def test_a_master_that_is_cut_off_from_a_supplier_names_itself_and_hands_all_its_runs_over(brokers):
    cluster = Cluster(brokers=brokers)
    runs = cluster.submit([ring(2000)] * 30)
    cluster.run(8)
    before = {status.id: status.saved_step for status in cluster.status(runs) if status.master == "b2"}
    host, began_s, blamed = cluster.hosts["ash-1"], cluster.now_s, set()
    host.links["b2"] = None  # the link stays open, and carries nothing
    while cluster.now_s < began_s + 9.5:
        for status in (status for status in cluster.status(runs) if status.waiting_for):
            blamed.update(status.waiting_for)
            assert status.state == "stalled" and "b2 is cut off from ash" in " ".join(status.notes)
        cluster.run(0.25)
    assert before and blamed == {"b2"}
    for status in cluster.status(list(before)):
        assert status.master != "b2" and status.saved_step > before[status.id] + 20


def test_a_supplier_that_has_just_died_is_not_taken_for_one_that_is_cut_off():  # bug 4340
    cluster = Cluster()
    host, blamed = cluster.hosts["ash-1"], set()
    runs = cluster.submit([ring(2000)] * 6)
    cluster.run(8)
    host.agent.draining = True
    cluster.run(2)
    runs += cluster.submit([ring(2000)] * 6)
    cluster.until(lambda: cluster.status(runs)[-1].waiting_for)
    host.kill()
    for _ in range(80):
        blamed.update(name for status in cluster.status(runs) for name in status.waiting_for)
        cluster.run(0.05)
    assert blamed == {"ash"}
