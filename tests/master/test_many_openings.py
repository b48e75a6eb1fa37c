"""Of several units that would turn open, just those do that the run reaches, whatever befalls it."""

import random

import pytest
from master.test_lines_stay_home import pause_and_resume
from master.test_unit_clocks import (  # noqa: F401
    ADVANCE,
    _pure_models_with_clocks,
    failing_at,
    never_stopping,
    opens,
)
from msgspec.structs import replace
from support import toys
from support.stepping import World

from convoy.master.runlog import saved_places
from convoy.wire.formats.records import Kind

SUPPLIERS = ["ash", "birch", "cedar"]


def strike(world, log, dice):
    host = dice.choice(list(world.hosts.values()))
    match dice.choice(["takeover", "pause", "worker", "restart"]):
        case "takeover":
            world.fail_over()
        case "pause" if not any(kind == Kind.END for kind, *_ in log.records):
            pause_and_resume(world, log)
        case "worker":
            world.befall(host, "worker", dice)
        case "restart" if host.agent:
            host.kill()
            world.after(dice.uniform(1, 8), host.start)


@pytest.mark.parametrize("seed", range(40))
def test_a_story(monkeypatch, seed):
    dice, world, met = random.Random(seed), World(seed), []
    shape = toys.ring(SUPPLIERS, 300, delay_steps=dice.choice([1, 1, 3]))
    shape = replace(shape, connections=shape.connections[dice.choice([0, 1, 3]) :])
    opening_steps = {unit: dice.choice([40, 40, 41, 120, 1000]) for unit in shape.units}
    failing_step = dice.choice([0, 0, 0, 30, 45, 130])
    scenario = failing_at(failing_step, shape) if failing_step else shape

    def advance(group, inputs, count, budget_s, what="step"):
        step = opening_steps[group.spec.units[0].name]
        if group.has_images and group.step < step <= group.step + min(count, round(budget_s * 10_000)):
            met.append(step)
            group.step = step - 1
            opens(group)
        return ADVANCE(group, inputs, count, budget_s, what)

    monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    for name in SUPPLIERS:
        world.supplier(name, hosts=dice.randint(1, 3), seats=dice.choice([None, None, 1]))
    log = world.submit(never_stopping(scenario) if dice.random() < 0.4 else scenario, scouts=False)
    world.until(lambda: met or log.last(Kind.END))
    for _ in range(dice.randrange(5)):
        world.run(dice.expovariate(1 / 1.5))
        strike(world, log, dice)
    world.finish()
    assert log.status().state == ("failed" if failing_step else "finished")
    assert log.rows() == toys.lockstep(shape)[: failing_step or None]
    has_runs_clock = {unit: has for each in saved_places(log).clocks.values() for unit, has in each.items()}
    assert has_runs_clock == {unit: step > (failing_step or 300) for unit, step in opening_steps.items()}
