"""Runs that go on from the states that `save_at` has had kept. See also `sim.branches`."""

from collections import Counter
from functools import partial

import pytest
from broker.runs.test_branches import finished, what_if
from msgspec.structs import replace
from sim.archive.world import ArchivingCluster
from support import archives, toys
from support.front import ring
from support.stepping import Worker

from convoy.errors import Refused
from convoy.host.base.io_interface import StateName
from convoy.host.base.worker_messages import Create
from convoy.master.copies.seconds import Seconds
from convoy.scenario.model.definition import Event

REPLAYED = "These units have replayed those rows, for want of a kept state that fits: "


def cluster_of(is_pure=True, is_archived=False, seed=0, hosts=2, **settings):
    """Its `taken` counts how often any unit has taken each step."""
    cluster = ArchivingCluster(seed, hosts=hosts, archives=is_archived)
    cluster.taken = Counter()
    cluster.flaw = lambda what, step: cluster.taken.update([step] * (what == "step")) or False
    for host in cluster.hosts.values():
        host.has_images, host.is_pure, host.config = True, is_pure, replace(host.config, **settings)
        host.kill()
        host.start()
    cluster.run(2)
    return cluster


def parent_in(cluster, *save_at):
    parent = finished(cluster, replace(ring(200), save_at=save_at or (200.0,)))
    cluster.taken.clear()
    return parent


def kept(cluster):
    return [name for name in cluster.vault if isinstance(name, StateName)]


@pytest.mark.parametrize("is_archived", [False, True])
def test_no_unit_takes_a_shared_step_again(is_archived):
    cluster = cluster_of(is_archived=is_archived)
    parent = parent_in(cluster)
    assert (len(parent.kept), parent.notes) == (4, [])
    if is_archived:
        archives.await_archiving(cluster)
    child = finished(cluster, what_if(parent.id))
    assert cluster.taken == dict.fromkeys(range(201, 221), 4)
    assert (len(child.notes), child.recoveries, child.on_one_host) == (1, [], [])


def test_the_latest_state_before_the_branch_serves_also_a_branch_of_a_branch():
    cluster = cluster_of()
    child = finished(cluster, what_if(parent_in(cluster, 50.0, 120.0, 180.0).id, 150.0))
    assert min(cluster.taken) == 121
    cluster.taken.clear()
    finished(cluster, what_if(child.id, 100.0))
    assert min(cluster.taken) == 51


def test_only_the_second_copy_goes_on_from_a_state_that_is_not_pure():
    cluster = cluster_of(is_pure=False)
    parent = parent_in(cluster)
    assert "as no pure state was kept: u0, u1" in parent.notes[0]
    child = finished(cluster, what_if(parent.id))
    assert (cluster.taken[100], child.notes[1]) == (2, f"{REPLAYED}u0, u1.")


def test_a_state_gives_way_to_a_replay_that_starts_slowly_on_its_keeper(monkeypatch):
    def send(worker, message, send=Worker.send):
        worker.delay_s = 2.0 if isinstance(message, Create) and not message.restores else worker.delay_s
        send(worker, message)

    cluster = cluster_of(is_pure=False)
    parent = parent_in(cluster)
    monkeypatch.setattr(Worker, "send", send)
    for _ in range(4):
        assert "up to step 200." in finished(cluster, what_if(parent.id)).notes[0]


def test_a_unit_replays_if_only_the_branch_sets_one_of_its_inputs():
    cluster = cluster_of()
    child = finished(cluster, what_if(parent_in(cluster).id, events=(Event("u1.c", 200.0, set=5),)))
    assert (cluster.taken[100], child.notes[1]) == (2, f"{REPLAYED}u1.")


@pytest.mark.parametrize("trouble", ["missing", "refused", "forbidden"])
def test_without_its_state_a_unit_replays_and_nothing_is_blamed(monkeypatch, trouble):
    def refuse(*_):
        raise Refused("it is of another build")

    cluster = cluster_of(kept_days=0.0 if trouble == "forbidden" else 1.0)
    parent = parent_in(cluster)
    assert len(kept(cluster)) == (0 if trouble == "forbidden" else 4)
    if trouble == "missing":
        cluster.vault.clear()
    monkeypatch.setattr(toys.ToyGroup, "restore", refuse)
    assert finished(cluster, what_if(parent.id)).notes[1:] == [f"{REPLAYED}u0, u1."]


@pytest.mark.parametrize("line", [0, 1])
def test_one_spoilt_state_is_outvoted(line):
    """So each line must have gone on from a state of its own."""
    cluster = cluster_of()
    parent = parent_in(cluster, 100.0, 200.0)
    early, late = (
        next(name for name in kept(cluster) if (name.copy, name.step) == (each.copy, each.step))
        for each in sorted(parent.kept, key=lambda each: each.step)
        if (each.group, each.line) == (1, line)
    )
    toy_list, *rest = toys.pickle.loads(cluster.vault[late])
    toy_list[0].x = toys.pickle.loads(cluster.vault[early])[0][0].x + 10**9
    cluster.vault[late] = toys.pickle.dumps((toy_list, *rest))
    finished(cluster, what_if(parent.id))
    assert cluster.taken[1]


def test_hosts_with_vaults_of_their_own_get_the_copies_whose_states_they_have():
    cluster = cluster_of(vault_secret=None)
    parent = parent_in(cluster)
    homes = {each.group: each.host for each in parent.kept if each.line == 0}
    for _ in range(4):
        assert [unit.host for unit in finished(cluster, what_if(parent.id)).units.values()] == [
            homes[0],
            homes[1],
        ]


class Sleeper(toys.ToyGroup):
    """On the faulty host it errs in step 50, which shows only in step 210."""

    is_on_faulty_host = False

    def advance(self, inputs, count, budget_s, what="step"):
        def flaw(what, step):
            self.toys[0].is_spoilt = getattr(self.toys[0], "is_spoilt", False) or (
                step == 50 and self.is_on_faulty_host
            )
            return 10**9 * (step == 210 and self.toys[0].is_spoilt)

        self.flaw = flaw
        return super().advance(inputs, count, budget_s, what)


@pytest.mark.parametrize("lacks_other_state", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_a_host_that_has_kept_a_spoilt_state_neither_confirms_it_nor_gets_another_blamed(
    seed, lacks_other_state
):  # bug 4661
    def make_group(host, spec):
        group = Sleeper(spec, host.files)
        group.is_on_faulty_host = host.name in faulty
        return group

    cluster, faulty = cluster_of(seed=seed, hosts=3), []
    for host in cluster.hosts.values():
        host.make_group = partial(make_group, host)
    (run,) = cluster.submit([replace(ring(200), save_at=(200.0,))])
    cluster.run(1.5)
    faulty.append(cluster.status([run])[0].units["u1"].host)
    for worker in cluster.hosts[faulty[0]].workers:
        worker.stepper.group.is_on_faulty_host = True
    (parent,) = cluster.finish([run])
    for each in parent.kept if lacks_other_state else ():
        if each.host not in faulty:
            del cluster.vault[StateName("korvath", each.copy, each.step, True)]
    for _ in range(4):
        assert "unfaithful" not in str(finished(cluster, what_if(run)).notes)


@pytest.mark.parametrize("hosts", [2, 3])
@pytest.mark.parametrize("line", [0, 1])
def test_a_missing_state_costs_a_branch_no_row_and_no_other_group_a_step(hosts, line):  # bug 4560
    cluster = cluster_of(hosts=hosts)
    parent = parent_in(cluster)
    lost = next(each for each in parent.kept if (each.group, each.line) == (1, line))
    del cluster.vault[StateName("korvath", lost.copy, lost.step, True)]
    for _ in range(4):
        child = finished(cluster, what_if(parent.id))
        assert "up to step 200." in child.notes[0] and not child.recoveries
    assert 4 <= cluster.taken[100] <= 8  # one line of that group has replayed each time, or both have


def test_a_second_copy_that_still_waits_for_its_place_on_a_keeper_costs_no_state(monkeypatch):
    def start_late(seconds, copy, start=Seconds._start_in_time):
        if copy.slot.working and copy.slot.working.stream.attached:
            start(seconds, copy)

    cluster = cluster_of()
    parent = parent_in(cluster)
    monkeypatch.setattr(Seconds, "_start_in_time", start_late)
    for _ in range(4):
        finished(cluster, what_if(parent.id))
    assert min(cluster.taken) == 201
