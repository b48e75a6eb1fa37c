"""Images keep a death from costing a replay. Only a pure one may give new rows."""

import itertools
import pickle

import pytest
from master.test_repeats import LONG, seconds, world_of
from master.test_restores import SHAPES, Story
from master.test_survivors import SteadyWorker
from master.test_two_copies import vaults_of_their_own
from support import toys
from support.stepping import Host, remarks

from convoy.errors import Refused
from convoy.fmi.runner.guard import Uncontained
from convoy.host.owner.config import Policy
from convoy.scenario.model.definition import Scenario, Unit
from convoy.wire.formats.records import Kind


@pytest.fixture(autouse=True, params=[True, False], ids=["pure", "contained"])
def is_pure(request, monkeypatch):
    monkeypatch.setattr(Host, "has_images", True)
    monkeypatch.setattr(Host, "is_pure", request.param)
    return request.param


@pytest.fixture
def story(monkeypatch):
    return Story(monkeypatch)


@pytest.mark.parametrize("failovers", [0, 3])
@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("seats", [None, 1])
def test_an_image_that_goes_wrong_late_costs_only_time(monkeypatch, seats, shape, failovers):  # bug 884
    """Something of its new host reaches it, so one that was pure until then is so no more."""
    story = Story(monkeypatch, shape, hosts=2 if seats else 3, seats=seats)

    def advance(group, inputs, count, budget_s, what="step", advance=toys.ToyGroup.advance):
        late_step = getattr(story, "new_step", 10**9) if group.spec.units[0].name == "u1" else 10**9
        if what == "scout":  # it is sealed, and ends there
            count = min(count, max(late_step - 1 - group.step, 0) if group.step < late_step else count)
        result = advance(group, inputs, count, budget_s, what)
        if group.step >= late_step:
            group.purity_problem = "it looks at a file of the host's"
        return result

    monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    story.lose_host(flawed=True)
    for _ in range(failovers):
        story.world.run(1)
        story.world.fail_over()
    status = story.finish()
    assert (
        story.restores
        and not story.misled
        and not any("disagreed" in (loop.scouts_off or "") for loop in status.loops)
    )
    if not (failovers or (seats and is_pure)):  # that one is dropped before any row of it is compared
        assert status.notes == ["u1: a snapshot proved unfaithful, so it recovers by replay."]
        assert all(host.agent.unfaithful for host in story.birch if host.agent)


def test_an_image_that_goes_wrong_unseen_by_any_watch_is_its_builds_last(story):  # bug 2400
    story.lose_host(flawed=True)
    story.world.until(lambda: story.log.last(Kind.END), 2000)
    story.world.run(5)
    assert all(host.agent.unfaithful for host in story.birch if host.agent)


@pytest.mark.parametrize("hangs", [False, True])  # bug 886
def test_a_sound_image_is_not_blamed(story, monkeypatch, hangs):
    story.lose_host()
    pauses = [None] * hangs

    def advance(group, *arguments, advance=toys.ToyGroup.advance):
        if pauses and group.spec.units[0].name == "u1" and group.step > 600:
            pauses.pop()
            raise toys.Crash(0, group.step + 1, hangs=True)
        return advance(group, *arguments)

    monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    assert not story.finish().notes


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize("is_foreign", [False, True])
def test_an_image_must_come_of_the_logs_inputs(story, monkeypatch, is_pure, is_foreign, fails_over):
    """A foreign one gives the saved rows, and goes wrong in the first new step."""
    story.world.hosts[story.log.status().units["u1"].host].kill()
    story.world.run(0.1)
    if fails_over:
        story.world.fail_over()
    wrong_step, restores, steps = story.log.status().computed_step + 20, [], []
    story.world.flaw = lambda what, step: bool(steps.append(step))

    def restore(group, path, restore=toys.ToyGroup.restore):
        restore(group, path)
        restores.append(path)
        group.input_sum ^= is_foreign
        group.flaw = lambda what, step: is_foreign and step == wrong_step

    monkeypatch.setattr(toys.ToyGroup, "restore", restore)
    status = story.finish()
    assert restores and (1 in steps) == is_foreign and not status.moves


def trailed(monkeypatch, **settings):
    """A long run, at step 1,250 of 1,500."""
    world = world_of(hosts=3, **settings)
    log = world.submit(LONG, scouts=False)
    world.until(lambda: log.status().saved_step >= 1250)
    world.steps.clear()
    return world, log


def finish(world, log):
    world.finish()
    world.run(2)
    assert (log.status().state, log.rows(), world.vault) == ("finished", toys.lockstep(LONG), {})


@pytest.mark.parametrize("seats", [None, 4])
@pytest.mark.parametrize("fault", ["the first's host", "the second's host", "with the master", "a drain"])
def test_no_copy_begins_at_step_0_again(monkeypatch, is_pure, fault, seats):  # bug 113
    world, log = trailed(monkeypatch, defaults=Policy(seats=seats))
    first, (second,) = world.hosts[log.status().units["u1"].host], seconds(world)
    monkeypatch.setattr(toys.ToyGroup, "start", None)  # nor is it initialised
    if fault == "a drain":
        first.agent.draining = True
    else:
        (first if fault == "the first's host" else second).kill()
    if fault == "with the master":
        world.fail_over()
    finish(world, log)
    assert min(world.steps) > 500 and len(log.status().moves) == (fault == "a drain")


@pytest.mark.parametrize("is_like", [True, False])
def test_only_a_pure_image_moves_a_working_copy(one_copy_at_a_time, story, monkeypatch, is_pure, is_like):
    """On an unlike host, a pure image is pure no more."""

    def restore(group, path, restore=toys.ToyGroup.restore):
        restore(group, path)
        group.purity_problem = group.purity_problem if is_like else "it is not watched"

    monkeypatch.setattr(toys.ToyGroup, "restore", restore)
    for host in story.birch:
        host.successor_delay_s = 0.0
    story.world.hosts[story.log.status().units["u1"].host].agent.draining = True
    assert [each.from_image for each in story.finish().moves] == [is_pure and is_like]


@pytest.fixture
def slow_replays(monkeypatch):
    def advance(group, inputs, count, *more, advance=toys.ToyGroup.advance):
        return advance(group, inputs, min(count, 4), *more)

    monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    monkeypatch.setattr(Host, "slice_s", 0.03)


def test_a_second_computation_after_the_last_row_goes_on_from_its_own_image(
    one_copy_at_a_time, slow_replays, story
):
    world, steps = story.world, []
    world.until(
        lambda: sum("/line/" in run and max(each) > 100 for (run, _), each in world.vault.items()) == 2
    )
    world.flaw = lambda what, step: bool(steps.append(step))
    seconds(world)[0].kill()
    story.finish()
    assert min(steps) > 100


@pytest.mark.parametrize("stands_in", [False, True])
def test_the_two_computations_never_share_an_ancestor(slow_replays, monkeypatch, stands_in):
    """Each instance draws a number as it starts, which first shows in a late step."""
    draws = itertools.count()

    def start(group, start=toys.ToyGroup.start):
        group.toys[0].drawn = next(draws)
        return start(group)

    def step(toy, k, step=toys.Toy.step):
        step(toy, k)
        toy.x += getattr(toy, "drawn", 0) * (k == 1490 and toy.parameters["x0"] > 0)

    monkeypatch.setattr(toys.ToyGroup, "start", start)
    monkeypatch.setattr(toys.Toy, "step", step)
    world, log = trailed(monkeypatch)
    if stands_in:  # as the first one's images are gone
        world.hosts[log.status().units["u1"].host].kill()
        world.vault = {key: each for key, each in world.vault.items() if "/line/" in key[0]}
        monkeypatch.setattr(Host, "forget", lambda *_: None)
    else:
        seconds(world)[0].kill()
    world.finish()
    assert log.status().state == "failed" and "step 1490" in log.status().error


def test_an_early_second_copy_gives_its_seat_to_a_run_that_waits(monkeypatch):
    world, log = trailed(monkeypatch, defaults=Policy(seats=4))
    assert seconds(world)
    units = {name: Unit("birch/toy") for name in "abc"}
    other = world.submit(Scenario("other", "other.toml", 1.0, 10.0, units, ()))
    assert world.until(lambda: other.status().saved_step > 0) < 3 and log.status().saved_step < 1400
    finish(world, log)


@pytest.mark.parametrize("how", ["refuses it", "is killed by it"])
def test_an_image_that_no_host_can_use_costs_a_replay_and_later_ones_serve(
    one_copy_at_a_time, story, monkeypatch, how, is_pure
):
    world, log = story.world, story.log

    def restore(group, path):
        if how == "refuses it":
            raise Refused("the image is from a CPU that differs")
        (worker,) = (
            w for host in story.birch for w in host.workers if w.stepper and w.stepper.group is group
        )
        worker.events.ended(-9)

    with monkeypatch.context() as patch:
        patch.setattr(toys.ToyGroup, "restore", restore)
        for host in story.birch:
            host.successor_delay_s = 0.0
        world.hosts[log.status().units["u1"].host].kill()
        world.until(lambda: log.status().recoveries, 60)
    world.until(lambda: log.status().computed_step > 600)
    world.hosts[log.status().units["u1"].host].kill()
    status = story.finish()
    assert [each.from_image for each in status.recoveries] == [False, is_pure] and not remarks(status)


@pytest.mark.parametrize("lost", ["first", "second"])
@pytest.mark.parametrize("obstacle", ["no vault is shared", "the other host has been upgraded"])
def test_a_pure_survivors_twin_keeps_saving_going(monkeypatch, is_pure, obstacle, lost):  # bugs 113 and 2284
    if obstacle == "no vault is shared":
        vaults_of_their_own(monkeypatch)
    else:

        def restore(group, path, restore=toys.ToyGroup.restore):
            if pickle.loads(group.files[path])[0][0].host is not group.toys[0].host:
                raise Refused("the image is from a host with another runner")
            restore(group, path)

        monkeypatch.setattr(toys.ToyGroup, "restore", restore)

    def make_group(host, spec, make=Host.make_group):
        group = make(host, spec)
        group.toys[0].host = int(host.name[-1])
        return group

    def advance(group, inputs, count, *more, advance=toys.ToyGroup.advance):
        return advance(group, inputs, min(count, 2), *more)

    monkeypatch.setattr(Host, "make_group", make_group)
    monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    monkeypatch.setattr(Host, "worker_type", SteadyWorker)
    monkeypatch.setattr(Host, "slice_s", 0.02)  # so a replay takes 12 s
    world, log = trailed(monkeypatch)
    (seconds(world)[0] if lost == "second" else world.hosts[log.status().units["u1"].host]).kill()
    step = log.status().computed_step + 5
    has_twin = is_pure and obstacle == "no vault is shared"  # or it must be on another host: bug 4226
    assert (world.until(lambda: log.status().saved_step > step) < 8) == has_twin
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(LONG))
    assert world.steps.count(1) == 1, "a copy of another line has given the rows too"


def test_images_false_deletes_those_of_a_unit_that_has_become_open(monkeypatch):  # bug 2455
    world = world_of(hosts=1)
    hosts = world.hosts.values()
    world.submit(toys.ring(["ash", "birch"], 100_000), scouts=False)
    world.until(lambda: world.vault, 2000)

    def advance(group, *arguments, advance=toys.ToyGroup.advance):
        if group.has_images:
            raise Uncontained("it starts a thread")
        return advance(group, *arguments)

    def are_open(copies):
        return copies and not any(each.has_images for each in copies.values())

    monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    world.until(lambda: all(are_open(host.agent.copies) for host in hosts))
    assert world.vault
    for host in hosts:
        host.agent.config.defaults = Policy(images=False)
        host.agent.policy_changed(host.agent.config)
    assert not world.vault
