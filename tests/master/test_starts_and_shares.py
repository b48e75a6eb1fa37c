"""Masters and hosts together: an overload is a queue, and others pass it."""

import pytest
from msgspec.structs import replace
from support import toys
from support.loaded import Loaded
from support.stepping import Host, Worker, World

from convoy.wire.formats.records import Kind

SUPPLIERS = ["ash", "birch"]


def world_of(**settings):
    world = World()
    for name in SUPPLIERS:
        world.supplier(name, hosts=1, **settings)
    world.run(1)
    return world


class SlowlyLoading(Worker):
    """A host's one core loads these in turn."""

    def __init__(self, host, events):
        super().__init__(host, events)
        self.is_first = not events.place.second
        host.free_s = self.loaded_s = max(getattr(host, "free_s", 0.0), host.world.now_s) + 0.04

    def send(self, message):
        self.last_s = max(self.last_s + 1e-9, self.loaded_s, now_s := self.host.world.now_s)
        self.host.after(self.last_s - now_s, super().send, message)


def test_far_hosts_start_runs_by_their_cpu_and_not_a_few_in_each_round_trip():
    world = world_of(cores=1, round_trip_s=0.24)
    logs = [world.submit(toys.ring(SUPPLIERS, 1), scouts=False) for _ in range(400)]
    world.run(12)
    assert all(log.last(Kind.END) for log in logs)


def test_many_short_runs_start_a_few_at_a_time_and_the_others_say_what_they_wait_for(monkeypatch):
    monkeypatch.setattr(Host, "worker_type", SlowlyLoading)
    world, scenario = world_of(cores=1), toys.ring(SUPPLIERS, 3)
    logs = [world.submit(scenario, scouts=False) for _ in range(60)]
    began_s, most, states, notes = world.now_s, 0, set(), set()
    while not all(log.last(Kind.END) for log in logs):
        world.run(0.05)
        runs = [log.status() for log in logs]
        for host in world.hosts.values():
            most = max(most, sum(each.is_first and not each.stepper for each in host.workers))
        states |= {run.state for run in runs}
        notes |= {note for run in runs if run.state == "queued" for note in run.notes}
        assert world.now_s < began_s + 60
    assert 8 <= most <= 20 and states == {"queued", "running", "finished"}
    assert "It waits for its turn on the hosts of ash, birch." in notes
    assert all(log.rows() == toys.lockstep(scenario) for log in logs)


@pytest.mark.parametrize("batch_runs", [200, 5000])
def test_a_large_batch_or_many_short_runs_keep_a_level_few_under_way(monkeypatch, batch_runs):  # bug 1480
    if batch_runs > 1000:
        monkeypatch.setattr("convoy.master.copies.roster._SHORT_STEPS", 0)
    world, scenario, copies = Loaded(hosts=1), toys.ring(["ash", "elm"], 100), []
    (host,) = world.ash
    for number in range(200):
        world.costs_s[f"run{number}"] = 0.002
        world.submit(scenario, scouts=False, batch_runs=batch_runs)
    world.run(15)
    before_s = host.cores.busy_s
    for _ in range(25):
        world.run(1)
        copies.append(len({each.place.run for each in host.agent.copies.values()}))
    assert max(copies) < 2 * min(copies) < 50 and host.cores.busy_s - before_s > 0.85 * 25
    assert world.logs[0].rows() == toys.lockstep(scenario) and world.logs[-1].status().state == "queued"


def test_a_run_that_has_queued_for_long_is_not_held_up_once_it_starts():  # bug 1240
    world, scenario = world_of(cores=0.01), toys.ring(SUPPLIERS, 100_000)
    logs = [world.submit(scenario, scouts=False) for _ in range(10)]
    world.run(10)
    assert logs[-1].status().state == "queued"
    for log in logs[:-1]:
        world.masters.cancel(log.job.id, world.now_s)
    while (status := logs[-1].status()).saved_step < 1:
        assert not status.held_up
        world.run(0.002)


def test_a_colleague_starts_at_once_on_full_hosts_and_the_same_person_queues():
    world, scenario = world_of(cores=0.01), toys.ring(SUPPLIERS, 100_000)
    batch = [world.submit(scenario, scouts=False, submitted_by="ann") for _ in range(10)]
    world.run(2)
    own, others = (world.submit(scenario, scouts=False, submitted_by=name) for name in ("ann", "bob"))
    world.run(1)
    assert [log.status().state for log in (batch[0], batch[-1], own, others)] == [
        "running", "queued", "queued", "running",
    ]  # fmt: skip


@pytest.mark.parametrize(
    ("cost_s", "lag_s", "least", "most"), [(5e-4, 0, 50, 80), (0.1, 0, 1, 19), (5e-4, 0.012, 1, 19)]
)
def test_slow_runs_leave_the_rest_of_their_places_to_others_if_cpu_is_free(
    monkeypatch, cost_s, lag_s, least, most
):  # bug 4900
    """19 places fill the core. A run takes a few steps a second, and no place counts as under an eighth."""
    world, scenario = Loaded(hosts=1, round_trip_s=0.5), toys.ring(["ash", "elm"], 10**6)
    (host,) = world.ash
    note_answer = host.agent.meter.note_answer
    monkeypatch.setattr(host.agent.meter, "note_answer", lambda s, cpu_s: note_answer(s + lag_s, cpu_s))
    for masters in world.masters.by_name.values():
        known = masters.hosts[host.name]
        known.models = {key: replace(each, step_cost_s=5e-4) for key, each in known.models.items()}
    for number in range(100):
        world.costs_s[f"run{number}"] = cost_s
        world.submit(scenario, scouts=False, batch_runs=4000)
    world.run(60)
    assert least <= len({each.place.run for each in host.agent.copies.values()}) <= most
