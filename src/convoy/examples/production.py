"""The `production` example: hard vehicles whose models have the habits of real suppliers' models."""

import math
from dataclasses import replace

from convoy.examples.catalogue import PYTHON_MODEL, RECIPES
from convoy.examples.hard import hard
from convoy.examples.layout import STEP_S, Connection, Dice, Example, Scenario, Unit

OUTPUTS_A_MODEL = 200
KEPT_SIGNALS = 60
LINK_MBIT_S = 200


def production(runs: int, seed: int) -> Example:
    example = hard(runs, seed)
    for run, scenario in enumerate(example.scenarios):
        _follow_the_table(scenario)
        scenario.units["bms"].model = "bms_logging"
        if run % 10 == 9:
            scenario.units["dc_link"].model = "dc_link_licensed"
            _supervise(scenario)
        scenario.keep = _kept(scenario)
        scenario.comment = f"production: {len(scenario.units)} units"
    return replace(
        example,
        name="production",
        suppliers={name: replace(s, link_mbit_s=LINK_MBIT_S) for name, s in example.suppliers.items()},
        outputs_a_model=OUTPUTS_A_MODEL,
        tables={"cycle": lambda steps: _cycle_text(Dice.for_run(seed, -1), steps)},
        unconfined=("bms_logging", PYTHON_MODEL),
    )


def _follow_the_table(scenario: Scenario) -> None:
    """Every vehicle starts from rest on the batch's one drive cycle, in place of a route of its own."""
    del scenario.units["route"]
    scenario.tables = ["cycle"]
    for connection in scenario.connections:
        connection.source = connection.source.replace("route.", "cycle.")
    for unit in scenario.units.values():
        if "speed0" in unit.parameters:
            unit.parameters["speed0"] = 0.0


def _supervise(scenario: Scenario) -> None:
    scenario.units["supervisor"] = Unit("cellguard", PYTHON_MODEL)
    scenario.connections += [
        Connection("motor.temperature", "supervisor.motor_temperature"),
        Connection("pack.temperature", "supervisor.pack_temperature"),
        Connection("supervisor.ceiling", "vcu.ceiling"),
    ]


def _kept(scenario: Scenario) -> list[str]:
    """The models' own outputs, and then the first diagnostics of each unit in turn."""
    own = [
        f"{name}.{variable.name}"
        for name, unit in scenario.units.items()
        if unit.model in RECIPES
        for variable in RECIPES[unit.model].variables
        if variable.kind == "OUTPUT"
    ]
    diagnostics = [f"{name}.diagnostic{at}" for at in range(KEPT_SIGNALS) for name in scenario.units]
    return (own + diagnostics)[:KEPT_SIGNALS]


def _cycle_text(dice: Dice, steps: int) -> str:
    """A town drive as a logger would record it: a row for every step, to the nearest mm/s."""
    speeds = [0.0]
    while len(speeds) <= steps:
        waits = len(speeds) > 1 and dice.random() < 0.3
        for _ in range(2):  # legs come in pairs, so that a vehicle has time to come to rest
            start, end = speeds[-1], 0.0 if waits else dice.uniform(3, 29)
            ramp_steps, steady_steps = dice.randrange(500, 750), dice.randrange(250, 350)
            shares = ((1 - math.cos(math.pi * k / ramp_steps)) / 2 for k in range(ramp_steps))
            speeds += [start + (end - start) * share for share in shares] + [end] * steady_steps
    return "time [s],speed [m/s]\n" + "".join(f"{k * STEP_S:.2f},{speeds[k]:.3f}\n" for k in range(steps + 1))
