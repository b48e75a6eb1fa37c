"""A run that stops early has the same last row and the same end, whatever fails."""

import pytest
from msgspec.structs import replace
from support import toys
from support.stepping import World

from convoy.scenario.model.rules import Check
from convoy.wire.formats.records import Kind

SUPPLIERS = ["ash", "birch", "cedar"]


def stopping(scenario, unit, from_step, longer_than):
    """With its rows, which end with the first stay of the unit's switch at 1 that is too long."""
    rows, signal = toys.lockstep(scenario), f"{unit}.switch"
    stays = ((k, rows[k - longer_than : k + 1]) for k in range(from_step + longer_than, len(rows)))
    last = next((k for k, stay in stays if all(row[signal] for row in stay)), None)
    stop = Check(signal=signal, max=0, start=from_step, longer_than=longer_than)
    return replace(scenario, stops={"on": stop}), rows if last is None else rows[: last + 1], last


@pytest.mark.parametrize("seed", range(60))
def test_the_last_row_is_locksteps_through_faults_and_later_failures(seed):
    world = World(seed)
    random = world.random
    for name in SUPPLIERS:
        world.supplier(name, hosts=3, exact_state=random.random() < 0.5)
    scenario = toys.random_scenario(random, SUPPLIERS, 400)
    unit, other = (random.choice(list(scenario.units)) for _ in range(2))
    scenario, rows, last = stopping(scenario, unit, random.choice([0, 150, 300]), random.choice([0, 0, 3]))
    if last is not None:
        mishap = random.choice(["error_at", "crash_at", "hang_at"])
        scenario.units[other].parameters[mishap] = last + random.choice([1, 1, 2, 50])
    log = world.submit(scenario)
    for _ in range(3):
        world.run(random.uniform(0, 4))
        if random.random() < 0.5:
            world.fail_over()
        else:
            (host := random.choice(list(world.hosts.values()))).kill()
            world.after(6, host.start)
    world.finish()
    status = log.status()
    assert (status.state, status.saved_step, status.steps) == ("finished", len(rows) - 1, len(rows) - 1)
    assert (log.rows(), status.stopped_by is None) == (rows, last is None)


def ring():
    world = World()
    for name in SUPPLIERS:
        world.supplier(name)
    return world, *stopping(toys.ring(SUPPLIERS, 400), "u0", 100, 2)


@pytest.mark.parametrize("lost_rows", [False, True])
def test_a_new_master_finds_the_stop_that_the_last_one_did_not_record(lost_rows):
    world, scenario, rows, last = ring()
    log = world.submit(scenario, scouts=False)
    append = log.append
    log.append = lambda kind, mark, data: (
        10**9 if kind == Kind.END or (lost_rows and mark == last) else append(kind, mark, data)
    )
    world.run(60)
    assert (log.status().saved_step == last) != lost_rows
    log.append = append
    world.fail_over()
    world.finish()
    assert (log.rows(), log.status().stopped_by) == (rows, "on: u0.switch was above 0 for over 2 s")


def test_a_failure_in_the_last_rows_own_step_fails_the_run():
    world, scenario, rows, last = ring()
    scenario.units["u2"].parameters["error_at"] = last
    log = world.submit(scenario)
    world.finish()
    assert (log.status().state, log.status().stopped_by, log.rows()) == ("failed", None, rows[:-1])
