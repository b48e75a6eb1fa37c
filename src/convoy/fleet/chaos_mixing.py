"""Gives an example's scenario every way of coupling, so that faults meet those too."""

import tomllib
from pathlib import Path
from random import Random
from typing import Any

import fmpy
import tomli_w

_STRIDES = 1, 1, 2, 4, 5  # the examples' models stay stable at these
_FLOATS = "Real", "Float64"


def mix(file: Path, models: Path, dice: Random) -> None:
    """Rewrites it with units' own steps, connections in the same step, means and events."""
    scenario: dict[str, Any] = tomllib.loads(file.read_text())
    step_s, units = scenario["step"], scenario["units"]
    steps, floats = round(scenario["stop"] / step_s), set()
    for name, unit in units.items():
        unit["step"] = step_s * dice.choice([stride for stride in _STRIDES if steps % stride == 0])
        variables = fmpy.read_model_description(models / f"{unit['model']}.fmu").modelVariables
        floats |= {f"{name}.{each.name}" for each in variables if each.type in _FLOATS}
    order = [*scenario.get("tables", ()), *dice.sample(list(units), len(units))]
    for wire in scenario.get("connections", ()):
        producer, consumer = (wire[end].partition(".")[0] for end in ("from", "to"))
        own_s, is_float = units[consumer]["step"], wire["to"] in floats
        if order.index(producer) < order.index(consumer) and dice.random() < 0.5:
            wire.setdefault("delay_steps", 0)
        if is_float and own_s > step_s and "sample_steps" not in wire and dice.random() < 0.5:
            wire["average"] = True
        if dice.random() < 0.2:
            at_s = own_s * dice.randrange(round(scenario["stop"] / own_s))
            change = {"add": 0.01} if is_float else {"set": 1}
            event = {"input": wire["to"], "at": at_s, "until": at_s + 50 * step_s}
            scenario.setdefault("events", []).append(event | change)
    file.write_text(tomli_w.dumps(scenario))
