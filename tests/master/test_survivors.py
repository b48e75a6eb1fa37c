"""After a death the second copy steps on, but a silent host first has time to come back."""

from itertools import count

import pytest
from support import toys
from support.stepping import Host, Worker, World

from convoy.host.owner.config import Policy
from convoy.master.placement.host import DEAD_S

SUPPLIERS = ["ash", "birch"]
STEPS = 1200


@pytest.fixture
def running():
    world = World()
    for name in SUPPLIERS:
        world.supplier(name, exact_state=False)
    scenario = toys.ring(SUPPLIERS, STEPS)
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().saved_step >= STEPS // 2)
    home = world.hosts[log.status().units["u1"].host]
    (heir,) = (host for host in world.hosts.values() if host.config.supplier == "birch" and host is not home)
    yield world, log, home, heir
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(scenario))
    assert log.status().moves == []


def cut(host):
    host.cut = True
    host.hang_up()


def test_the_survivor_steps_on_as_soon_as_the_host_is_given_up(running):
    world, log, home, heir = running
    (survivor,) = heir.agent.copies
    home.kill()
    world.run(DEAD_S / 2)
    step = log.status().computed_step
    assert (log.status().units["u1"].host, log.status().recoveries) == (home.name, [])
    world.until(lambda: log.status().computed_step > step, limit_s=DEAD_S / 2 + 0.5)
    assert [each.unit for each in log.status().recoveries] == ["u1"] and survivor in heir.agent.copies


def test_a_host_that_comes_back_keeps_its_copy(running):
    world, log, home, heir = running
    copies = [*home.agent.copies, *heir.agent.copies]
    cut(home)
    world.run(DEAD_S - 1.5)
    home.cut = False
    world.run(DEAD_S)
    assert ([*home.agent.copies, *heir.agent.copies], log.status().recoveries) == (copies, [])


def test_a_host_that_comes_back_empty_gets_the_new_second_copy(running):
    world, log, home, heir = running
    copies = list(heir.agent.copies)
    home.kill()
    world.run(1)
    home.start()
    world.until(lambda: log.status().recoveries and home.agent.copies, limit_s=2)
    assert list(heir.agent.copies) == copies


def test_a_supplier_that_is_cut_off_as_a_whole_gets_no_new_copy(running):
    world, _, home, heir = running
    reservations = world.traffic["Reserve"]
    for host in home, heir:
        cut(host)
    world.run(2 * DEAD_S)
    home.cut = heir.cut = False
    world.run(2 * DEAD_S)
    assert world.traffic["Reserve"] == reservations


class SteadyWorker(Worker):
    """It takes one slice at a time, however many messages wake it."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.free_s, self.cpu = 0.0, count(step=self.host.slice_s)

    def _work(self):
        if self.host.now_s() >= self.free_s:
            if not self.stepper.idle:
                self.free_s = self.host.now_s() + 0.99 * self.host.slice_s
                self.host.after(self.host.slice_s, self._attempt, self._work)
            super()._work()


@pytest.mark.parametrize("lost_step", [STEPS // 5, STEPS // 2])
@pytest.mark.parametrize("seats", [None, 1, 9])
@pytest.mark.parametrize("lost", ["host", "worker"])
def test_a_loop_with_a_models_own_state_goes_on_as_soon_as_by_replay(monkeypatch, lost, seats, lost_step):
    def advance(group, inputs, count, *more, advance=toys.ToyGroup.advance):
        return advance(group, inputs, min(count, 4), *more)

    monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    monkeypatch.setattr(Host, "slice_s", 0.04)
    monkeypatch.setattr(Host, "worker_type", SteadyWorker)

    def pause_s(exact_state):
        world = World()
        for name in SUPPLIERS:
            world.supplier(name, exact_state=exact_state, defaults=Policy(seats=seats))
        log = world.submit(toys.ring(SUPPLIERS, STEPS), scouts=False)
        world.until(lambda: log.status().computed_step >= lost_step)
        assert bool(world.vault) == exact_state
        home = world.hosts[log.status().units["u1"].host]
        home.kill() if lost == "host" else next(each for each in home.workers if each.events).events.ended(
            None
        )
        step = log.status().computed_step + 1
        return world.until(
            lambda: getattr(log.status(), "computed_step" if seats == 1 else "saved_step") > step
        )

    slack_s = 0.1 if seats == 1 else 0.3 if lost == "host" else 0.7  # a tick, or the time between two saves
    assert pause_s(exact_state=True) <= pause_s(exact_state=False) + slack_s
