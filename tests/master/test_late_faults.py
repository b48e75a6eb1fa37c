"""A host errs silently, and that shows only after its image has gone on elsewhere (bugs 4662, 4820).

For a longer search: STORIES=5000 pytest tests/master/test_late_faults.py
"""

import os
from functools import cache, partial
from random import Random

import pytest
from master.test_votes import Story, is_over, model_kind
from support import toys
from support.stepping import World

SCENARIO = toys.ring(["ash", "birch"], 3000)


class Sleeper(toys.ToyGroup):
    """On a faulty host it errs in one step, which shows only in a later one."""

    def __init__(self, host, faulty, spec, errs_at=50, shows_at=2900):
        def flaw(what, step):
            toy = self.toys[0]
            toy.is_spoilt = getattr(toy, "is_spoilt", False) or (step == errs_at and host.name in faulty)
            return 10**9 * (what == "step" and step == shows_at and toy.is_spoilt)

        super().__init__(spec, host.files, flaw)


@pytest.mark.parametrize("comes_to_lead", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_the_faulty_host_does_not_confirm_its_own_image_and_no_sound_one_is_blamed(
    monkeypatch, seed, comes_to_lead
):
    model_kind(monkeypatch, "pure")
    world, faulty = World(seed), []
    world.supplier("ash")
    world.supplier("birch", 3)
    for host in (world.hosts[f"birch-{number}"] for number in (1, 2, 3)):
        host.make_group = partial(Sleeper, host, faulty)
    log = world.submit(SCENARIO, scouts=False)
    world.until(lambda: log.status().saved_step >= 5)
    slots = world.masters._runs[log.job.id].roster.slots
    slot = next(each for each in slots if each.marks.group.supplier == "birch")
    host = world.hosts[slot.second.host.name]
    faulty.append(host.name)
    world.until(lambda: log.status().saved_step >= 2000, 300)
    host.agent.draining = True
    world.until(lambda: not host.agent.copies, 40)
    world.until(lambda: slot.second and slot.second.restored_step, 10)
    host.agent.draining, spoilt = False, slot.second
    if comes_to_lead:
        world.run(5)
        world.hosts[slot.working.host.name].workers[-1].events.ended(-9)
        world.until(lambda: slot.working is spoilt, 10)
    world.finish()
    assert (log.status().state, log.status().error) == ("finished", None)
    assert log.rows() == toys.lockstep(SCENARIO)


@cache
def ring_and_rows(steps):
    scenario = toys.ring(["ash", "birch"], steps)
    return scenario, toys.lockstep(scenario)


def late_story(monkeypatch, seed):
    """Copies are driven from host to host, with and without their snapshots, before the error shows."""

    def wait_for(step):
        while not (is_over(log) or ((status := log.status()) and status.computed_step >= step)):
            assert world.now_s < 900, status
            world.run(0.5)

    random = Random(seed)
    model_kind(monkeypatch, random.choice(["pure", "pure", "contained"]))
    world, steps = Story(seed, random.choice([2, 3, 3, 3, 3, 4]), wrong_step=-1), 600
    hosts = [world.faulty, *world.sound]
    flaw = {"errs_at": random.randint(1, random.choice([50, 300])), "shows_at": random.randint(500, steps)}
    for host in hosts:
        host.make_group = partial(Sleeper, host, [world.faulty.name], **flaw)
    world.run(4)
    log, faults = world.submit(ring_and_rows(steps)[0], scouts=False), random.choice([2, 4, 8])
    for step in sorted(random.randint(100, 550) for _ in range(faults)):
        wait_for(step)
        if random.random() < 0.3:
            world.vault.pop(random.choice([*world.vault, None]), None)
        fault = random.choice(["drain", "drain", "death", "death", "worker", "takeover", "pause", "cut"])
        busy = [host for host in hosts if host.agent and host.agent.copies] or hosts
        world.strike(fault, random.choice(busy), random.choice([2, 6, 12]) * random.random())
        world.run(random.choice([0, 3]) * random.random())
    wait_for(steps + 1)
    return world, log, ring_and_rows(steps)[1]


@pytest.mark.parametrize("seed", sorted({146, *range(int(os.environ.get("STORIES", 12)))}))
def test_no_host_confirms_an_error_that_it_has_left_in_a_snapshot(monkeypatch, seed):  # bug 4820
    world, log, right = late_story(monkeypatch, seed)
    status, rows = log.status(), log.rows()
    assert rows == right[: len(rows)] or world.was_alone
    if status.state == "finished":
        assert rows == right or world.now_s - world.deserted_s < 2
    else:  # two hosts cannot show which is right, and saved rows cannot be taken back
        assert len(world.sound) == 1 or rows != right[: len(rows)], status.error


class Halting(toys.ToyGroup):
    """While it is halted, it takes no step after the hundredth."""

    is_halted = False

    def __init__(self, host, spec):
        super().__init__(spec, host.files)

    def advance(self, inputs, count, *rest):
        return super().advance(inputs, min(count, 100 - self.step) if self.is_halted else count, *rest)


def test_a_loss_is_listed_as_a_recovery_though_the_copies_change_roles_during_it(monkeypatch):
    model_kind(monkeypatch, "contained")
    monkeypatch.setattr("convoy.master.copies.supervisor._FAR_BEHIND_S", 100.0)  # as with cheap steps
    world = Story(0, 2, wrong_step=-1)
    log = world.submit(ring_and_rows(600)[0], scouts=False)
    world.until(lambda: log.status().saved_step >= 500, 300)
    slots = world.masters._runs[log.job.id].roster.slots
    slot = next(each for each in slots if each.marks.group.supplier == "birch")
    world.vault.clear()
    for host in world.faulty, *world.sound:
        host.make_group = partial(Halting, host)
        world.strike("death", host, 2)
    monkeypatch.setattr(Halting, "is_halted", True)
    world.until(lambda: slot.history.lost_at and slot.second and 0 < slot.second.stream.done <= 100, 60)
    heir, agent = slot.second, world.hosts[slot.working.host.name].agent
    agent.draining = True
    world.until(lambda: slot.working is heir, 10)
    agent.draining = Halting.is_halted = False
    world.finish()
    assert [each.stood_in for each in log.status().recoveries] == [True] and not log.status().moves
    assert log.rows() == ring_and_rows(600)[1]


def test_a_line_that_was_given_up_leaves_no_snapshot_though_no_host_remembers_it(monkeypatch):
    model_kind(monkeypatch, "pure")
    world = Story(0, 2, wrong_step=-1)
    log = world.submit(ring_and_rows(600)[0], scouts=False)
    world.until(lambda: log.status().saved_step >= 400, 300)
    slots = world.masters._runs[log.job.id].roster.slots
    slot = next(each for each in slots if each.marks.group.supplier == "birch")
    slot.renew_line(slot.second)
    world.strike("death", world.hosts[slot.second.host.name], 2)
    world.finish()
    world.run(10)
    assert log.rows() == ring_and_rows(600)[1] and not world.vault
