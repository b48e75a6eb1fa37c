"""With `compute_once`, a pure group repeats one stretch, if that gives the same rows and memory."""

from collections import Counter

import pytest
from master.test_repeats import LONG, seconds, world_of
from msgspec.structs import replace
from support import toys
from support.stepping import Host

from convoy.host.owner.config import Policy
from convoy.master.copies import samples
from convoy.master.placement import moves
from convoy.wire.formats.records import Kind

STEPS = 1500
ONCE, TWICE = STEPS + STEPS // samples.SHARE, 2 * STEPS


@pytest.fixture
def start(monkeypatch):
    monkeypatch.setattr(Host, "has_images", True)
    monkeypatch.setattr(Host, "is_pure", True)
    monkeypatch.setattr(Host, "computes_once", True)

    def start(hosts=2):
        world = world_of(hosts=hosts)
        world.counts = Counter()  # of each unit's steps

        world.slice_steps = STEPS

        def advance(group, inputs, count, *more, advance=toys.ToyGroup.advance):
            count, rows = advance(group, inputs, min(count, world.slice_steps), *more)
            world.counts[group.spec.units[0].name] += count
            return count, rows

        monkeypatch.setattr(toys.ToyGroup, "advance", advance)
        return world, world.submit(LONG, scouts=False)

    return start


def finish(world, log):
    """Gives the steps that unit u1 has taken in all."""
    world.finish()
    world.run(2)
    assert (log.status().state, log.rows(), world.vault) == ("finished", toys.lockstep(LONG), {})
    return world.counts["u1"]


def groups(world):
    hosts = (host for name, host in world.hosts.items() if name.startswith("birch") and host.agent)
    return [hosted._worker.stepper.group for host in hosts for hosted in host.agent.copies.values()]


def test_only_the_stretch_is_taken_again(start):
    assert finish(*start()) == ONCE


def test_by_default_it_is_computed_twice(start, monkeypatch):  # bug 2014
    monkeypatch.setattr(Host, "computes_once", Policy().access().compute_once)
    assert finish(*start()) == TWICE


def test_with_no_other_host_it_is_computed_twice(start):
    assert finish(*start(hosts=1)) == TWICE


def test_so_it_is_if_its_class_falls_in_the_last_steps(start):
    world, log = start()
    world.until(lambda: log.status().computed_step >= STEPS - 5)
    (group,) = groups(world)
    assert group.step < STEPS
    group.purity_problem = "it calls time"
    assert finish(world, log) == TWICE


def test_so_it_is_if_the_image_is_gone(start):
    world, log = start()
    world.until(lambda: log.status().computed_step >= STEPS - 5)
    world.vault.clear()
    assert finish(world, log) == TWICE


def test_so_it_is_if_the_memory_differs(start):
    world, log = start()
    world.flaw = lambda what, step: what == "memory" and log.status().saved_step == STEPS
    assert finish(world, log) == ONCE + STEPS


def test_so_it_is_if_only_the_memory_after_initialisation_differs(start):
    world, log = start()
    world.flaw = lambda what, step: what == "memory" and step == 0 and log.status().saved_step == STEPS
    assert finish(world, log) == ONCE + STEPS


def test_unlike_hosts_try_no_sample(start, monkeypatch):
    monkeypatch.setattr(Host, "likeness", property(lambda host: 1 + int(host.name[-1])))
    assert finish(*start()) == TWICE


def test_a_new_master_knows_the_class_but_takes_the_whole_sample_again(start, monkeypatch):
    world, log = start()
    world.until(lambda: seconds(world))
    world.slice_steps = 1
    monkeypatch.setattr(Host, "slice_s", 0.03)
    world.run(1.5)
    assert log.status().state == "running"
    world.fail_over()
    world.slice_steps = STEPS
    assert ONCE < finish(world, log) <= ONCE + STEPS // samples.SHARE


def test_a_model_whose_sample_gives_other_rows_fails_its_run_if_it_does_not_repeat_itself(start):
    world, log = start()
    world.flaw = lambda what, step: what == "step" and log.status().saved_step == STEPS
    world.until(lambda: log.last(Kind.END), 2000)
    assert log.status().state == "failed" and "does not repeat itself" in log.status().error


@pytest.mark.parametrize("unlike", [0, 1])
def test_late_in_its_run_a_costly_group_moves_only_to_a_like_host(start, monkeypatch, unlike):  # bug 1831
    world, log = start(hosts=3)
    world.until(lambda: log.status().computed_step >= STEPS - 250)
    here = log.status().units["u1"].host
    others = sorted(name for name in world.hosts if name.startswith("birch") and name != here)
    odd = world.masters.hosts[others.pop(unlike)]
    odd.models = {key: replace(each, likeness=each.likeness + 1) for key, each in odd.models.items()}
    monkeypatch.setattr(moves, "is_due", lambda copy, host, outlook: host.name == here)
    world.until(lambda: log.status().moves)
    assert [log.status().units["u1"].host] == others
    assert finish(world, log) < TWICE
