"""A run that an upgrade finds under way with an earlier version of Convoy's solver."""

from msgspec.structs import replace
from support import toys
from support.stepping import World

from convoy.scenario.model import solvers


def test_it_keeps_its_rows_and_fails_with_the_reason():
    world = World()
    world.supplier("ash"), world.supplier("birch")
    world.run(4)
    log = world.submit(toys.ring(["ash", "birch"], 5000), scouts=False)
    world.until(lambda: len(log.rows()) > 10)
    rows, (first, *others) = log.rows(), log.job.plan.groups
    units = tuple(replace(unit, solver=solvers.VERSION - 1) for unit in first.spec.units)
    plan = replace(log.job.plan, groups=(replace(first, spec=replace(first.spec, units=units)), *others))
    log.job = replace(log.job, plan=plan)
    world.fail_over()
    world.until(lambda: log.status().state == "failed", limit_s=5)
    assert f"version {solvers.VERSION - 1} of Convoy's solver" in log.status().error
    assert log.rows()[: len(rows)] == rows and log.status().saved_step == len(log.rows()) - 1
