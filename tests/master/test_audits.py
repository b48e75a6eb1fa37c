"""Through random faults, no row of a snapshot that goes wrong late is saved, and every run finishes."""

from random import Random

import pytest
from support import toys
from support.stepping import Worker, World, is_replay

from convoy.master.runlog import confirmed_step
from convoy.wire.formats.records import Kind

SUPPLIERS = ["ash", "birch", "cedar"]
STEPS = 600


class SlowToStart(Worker):
    """If it is a move or an audit, so that audits overlap with later faults."""

    ready_s = 0.0

    def send(self, message):
        world = self.host.world
        if is_replay(message):
            self.ready_s = world.now_s + world.random.choice([0.0, 5.0, 30.0])
        self.ready_s = max(self.ready_s, world.now_s) + self.delay_s
        self.host.after(self.ready_s - world.now_s, self._attempt, self._receive, message)


def spoil(monkeypatch, unit, wrong_step, deed):
    """The restored copies of this unit's group."""
    restore = toys.ToyGroup.restore

    def flawed(group, path):
        def flaw(what, step):
            if step == wrong_step and what == "step" and deed == "crash":
                raise toys.Crash(0, step, False)
            return step == wrong_step and deed == "differ"

        restore(group, path)
        if unit in [each.name for each in group.spec.units]:
            group.flaw = flaw

    monkeypatch.setattr(toys.ToyGroup, "restore", flawed)


def strike(world, random, log):
    used = sorted({unit.host for unit in log.status().units.values() if unit.host})
    host = world.hosts[random.choice(used or sorted(world.hosts))]
    fault = random.choice(["kill", "kill", "kill", "hang up", "worker", "fail over", "drain"])
    world.befall(host, fault, random)


@pytest.mark.parametrize("seed", range(40))
def test_only_right_rows_are_saved_and_the_run_finishes(monkeypatch, seed):
    random, world = Random(seed), World(seed)
    scenario = toys.random_scenario(random, SUPPLIERS, STEPS) if seed % 2 else toys.ring(SUPPLIERS[:2], STEPS)
    rows, wrong_step = toys.lockstep(scenario), random.choice([STEPS, random.randrange(200, STEPS)])
    deed = random.choice(["differ", "differ", "differ", "crash", "nothing"])
    spoil(monkeypatch, random.choice(sorted(scenario.units)), wrong_step, deed)
    for name in SUPPLIERS:
        world.supplier(name, hosts=random.choice([1, 2, 3]), seats=random.choice([None, len(scenario.units)]))
    for host in world.hosts.values():
        host.worker_type = SlowToStart
    log, saved, faults = world.submit(scenario, scouts=random.random() < 0.3), [], 12
    while not log.last(Kind.END):
        assert world.now_s < 500, log.status()
        if faults and len(saved) > 101 and random.random() < 0.25:
            faults -= 1
            strike(world, random, log)
        world.run(random.uniform(0.1, 1.5))
        saved = log.rows()
        assert saved == rows[: len(saved)] and confirmed_step(log) is None
    assert (log.status().state, saved) == ("finished", rows)
