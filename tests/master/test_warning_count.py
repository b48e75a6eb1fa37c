"""A unit's warnings are counted as in an undisturbed run, whatever befalls its copies and its master."""

import pytest
from master.test_recovery import SUPPLIERS, strike
from msgspec.structs import replace
from support import toys
from support.stepping import World

from convoy.wire.formats.records import Kind
from convoy.wire.messages.status import Warnings


def warns(name, step):
    return name != "u0" and (step * 7919 + int(name[1:])) % 23 < 9


@pytest.fixture(autouse=True)
def warning_toys(monkeypatch):
    """Restored, they also warn in every other step, as a model may that has forgotten what it has said."""

    def advance(group, *arguments, advance=toys.ToyGroup.advance):
        first, (count, rows) = group.step + 1, advance(group, *arguments)
        bits = (
            sum(1 << n for n in range(count) if warns(unit.name, first + n) or hasattr(group, "is_restored"))
            for unit in group.spec.units
        )
        group.warned = {at: own for at, own in enumerate(bits) if own}
        return count, rows

    def restore(group, path, restore=toys.ToyGroup.restore):
        restore(group, path)
        group.is_restored = True

    monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    monkeypatch.setattr(toys.ToyGroup, "restore", restore)


def world_of(seed=0):
    world = World(seed)
    for name in SUPPLIERS:
        world.supplier(name, round_trip_s=world.random.uniform(0.02, 0.08))
    return world


def expected(scenario, last_step):
    steps = {name: [k for k in range(1, last_step + 1) if warns(name, k)] for name in scenario.units}
    return {name: Warnings(len(own), own[0]) for name, own in steps.items() if own}


@pytest.mark.parametrize("seed", range(12))
def test_random_faults_change_no_count(seed):
    world = world_of(seed)
    scenarios = [toys.random_scenario(world.random, SUPPLIERS, 600), toys.ring(SUPPLIERS, 600)]
    logs = [world.submit(scenarios[0]), world.submit(scenarios[1], scouts=seed % 3 == 0)]
    for _ in range(20):
        world.run(world.random.choice([0.01, 0.2, 1, 3]) * world.random.random())
        strike(world)
    world.finish()
    for scenario, log in zip(scenarios, logs, strict=True):
        assert (log.status().state, log.status().warnings) == ("finished", expected(scenario, 600))


def test_a_restored_copy_that_warns_otherwise_is_outvoted():
    world, scenario = world_of(), toys.ring(SUPPLIERS, 400)
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().saved_step >= 200)
    assert log.status().warnings == expected(scenario, log.status().saved_step)
    world.hosts[log.status().units["u1"].host].kill()
    world.finish()
    status = log.status()
    assert "a snapshot proved unfaithful" in status.notes[0] and status.warnings == expected(scenario, 400)
    assert (
        Warnings(status.units["u1"].warnings, status.units["u1"].first_warning_step) == status.warnings["u1"]
    )


@pytest.mark.parametrize("cancels_after_s", [None, 0, 0.3, 0.6])  # bug 2037
def test_a_takeover_between_a_count_and_its_rows_counts_just_the_saved_steps(cancels_after_s):
    world, scenario = world_of(), toys.ring(SUPPLIERS, 100)
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().saved_step >= 30 and log.saved == len(log.records))
    log._save = lambda epoch, index: None
    world.until(lambda: log.records[-1][0] == Kind.ROWS and len(log.records) > log.saved)
    del log.records[-1], log._save
    log.saved = len(log.records)
    assert log.records[-1][0] == Kind.WARNINGS
    world.fail_over()
    assert log.status().warnings == expected(scenario, log.status().saved_step)
    if cancels_after_s is not None:
        world.run(cancels_after_s)
        world.fail_over()
        world.masters.cancel(log.job.id, world.now_s)
    world.finish()
    assert (log.status().saved_step == 100) == (cancels_after_s is None)
    assert log.status().warnings == expected(scenario, log.status().saved_step)


def test_steps_that_were_taken_past_another_units_failure_do_not_count():
    world, scenario = world_of(), replace(toys.ring(SUPPLIERS, 900), connections=())
    scenario.units["u0"].parameters["error_at"] = 51
    log = world.submit(scenario)
    world.finish()
    assert (log.status().state, log.status().warnings) == ("failed", expected(scenario, 50))


def test_a_run_whose_computations_all_warn_differently_fails_and_names_the_line_to_add(
    monkeypatch,
):  # bug 2285
    world = world_of()
    monkeypatch.setitem(globals(), "warns", lambda name, step: name == "u1" and world.random.random() < 0.5)
    log = world.submit(toys.ring(SUPPLIERS, 100), scouts=False)
    world.finish()
    assert log.status().state == "failed" and "`warnings = false`" in log.status().error


@pytest.mark.parametrize("seats", [None, 1])
@pytest.mark.parametrize("spared", [0, 1], ids=["the first copy", "the second copy"])
def test_a_warning_that_only_one_copy_gives_is_not_counted(monkeypatch, spared, seats):  # bug 2285
    def advance(group, *arguments, advance=toys.ToyGroup.advance):
        first, (count, rows) = group.step + 1, advance(group, *arguments)
        if group.spec.units[0].name == "u0" and first <= 70 < first + count and len(takes) <= spared:
            takes.append(group)
            group.warned = {0: 1 << 70 - first} if len(takes) > spared else {}
        return count, rows

    world, scenario, takes = World(), toys.ring(SUPPLIERS, 400), []
    monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    for name in SUPPLIERS:
        world.supplier(name, hosts=3, exact_state=False, seats=seats)
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().computed_step > 200)
    world.fail_over()
    world.finish()
    assert (log.status().state, log.status().warnings) == ("finished", expected(scenario, 400))
    assert "warned otherwise than before at step 70" in log.status().notes[0]
