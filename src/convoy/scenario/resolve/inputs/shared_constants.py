"""A constant that several parameters follow, of which only some declare a unit."""

from collections import defaultdict
from contextlib import suppress

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import parameters
from convoy.scenario.model.definition import CONSTANTS, Origin, Scenario, Unit
from convoy.scenario.model.interface import Variable
from convoy.scenario.quantities import connectors
from convoy.scenario.resolve.inputs.catalogue import Catalogue
from convoy.text import quoted


def passed(scenario: Scenario, catalogue: Catalogue) -> dict[str, Unit]:
    """Its units. Such a constant must be in the declared unit, and the other parameters get its number."""
    units = dict(scenario.units)
    for (constant, number, measure), followers in _followers(scenario, catalogue).items():
        declared = sorted({variable.unit for *_, variable in followers if variable.unit})
        for name, key, _ in (each for each in followers if declared and not each[2].unit):
            if other := next((each for each in declared if connectors.differ(measure, each)), None):
                raise Refused(
                    f"{name}.{key} declares no unit, and shares {CONSTANTS}.{constant} with a parameter in "
                    f"{quoted(other)}; write the constant in that unit, or give {name}.{key} one of its own"
                )
            if (own := scenario.vehicle_units.get(f"{CONSTANTS}.{constant}")) is not None:
                raise Refused(
                    f"{name}.{key} declares no unit, and {CONSTANTS}.{constant} is in {quoted(measure)} here "
                    f"but {f'in {quoted(own)}' if own else 'has none'} in the vehicle; "
                    f"give {name}.{key} a value of its own"
                )
            unit, value = units[name], parameters.number_of(number)
            origins = unit.origins | {key: Origin.of(value, unit.origins[key].swept)}
            units[name] = replace(unit, parameters=unit.parameters | {key: value}, origins=origins)
    return units


def _followers(
    scenario: Scenario, catalogue: Catalogue
) -> dict[tuple[str, str, str], list[tuple[str, str, Variable]]]:
    """Those that take numbers, by the name, the number and the unit of each constant that has one."""
    found = defaultdict(list)
    for name, unit in scenario.units.items() if scenario.followers else ():
        for key, value in unit.parameters.items():
            constant, origin = scenario.followers.get(f"{name}.{key}"), unit.origins.get(key)
            quantity = constant and isinstance(value, str) and parameters.SPACED_QUANTITY.fullmatch(value)
            if constant and quantity and quantity[2] != "-" and origin and origin.gave(value):
                with suppress(Refused):  # it is refused later, with its place
                    variable = catalogue.find(unit).part(name, "parameter", key).variable
                    if variable.type not in ("String", "Binary"):
                        found[constant, quantity[1], quantity[2]].append((name, key, variable))
    return found
