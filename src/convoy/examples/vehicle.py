"""Draws one electric vehicle: which units it has, their parameters, and how they are wired."""

from itertools import pairwise
from typing import Literal

from convoy.examples.layout import Connection, Dice, Scenario, Unit

Kind = Literal["driver", "thermal"]

OWNERS = {
    model: supplier
    for supplier, models in {
        "voltcell": ("cells", "cells_fine", "cells_finest", "cells_heavy"),
        "cellguard": ("bms", "range"),
        "driveline": ("inverter",),
        "rotorwerk": ("motor", "gearbox"),
        "pilotlab": ("route", "driver", "weather"),
        "roadform": ("body", "brakes"),
        "aquaflux": ("pump", "hose"),
        "finwerk": ("radiator",),
        "thermaplate": ("cold_plate", "jacket", "cell_plate"),
        "coldloop": ("chiller",),
        "aeroclima": ("hvac",),
        "cabinetics": ("cabin",),
        "ampwise": ("control", "dcdc"),
        "durasim": ("tyres", "ageing", "acoustics"),
    }.items()
    for model in models
}

_COMMENTS: dict[Kind, str] = {
    "driver": "driver: driver -> torque -> speed, voltage <-> current and the thermal loops are closed",
    "thermal": "thermal: follows a speed trace, with the thermal loops closed",
}

_ALWAYS = ("route", "motor", "inverter", "pack", "bms", "jacket", "radiator")
# Options come in this order, give or take. The first five make the standard vehicle.
_OPTIONS = (
    ("control", "pump"), ("cell_plate", "chiller"), ("hvac", "cabin"), ("dcdc",), ("cold_plate",),
    ("weather",), ("battery_pump",), ("gearbox",), ("tyres",), ("hot_hose",), ("range",),
    ("rear_hvac", "rear_cabin"), ("brakes",), ("cold_hose",),
)  # fmt: skip
_NEEDS = {"battery_pump": "cell_plate", "rear_hvac": "hvac", "weather": "cabin"}
_MODELS = {
    "battery_pump": "pump",
    "hot_hose": "hose",
    "cold_hose": "hose",
    "rear_hvac": "hvac",
    "rear_cabin": "cabin",
}
_COOLANT_CIRCUIT = ("radiator", "cold_hose", "cold_plate", "jacket", "hot_hose")

# Each output and the inputs that it feeds. A connection is made if the vehicle has both units.
_WIRING = {
    "route.speed": "driver.target_speed",
    "weather.warming": "radiator.warming cabin.warming rear_cabin.warming",
    "weather.sun": "cabin.sun rear_cabin.sun",
    "tyres.rolling_force": "body.rolling_force",
    "motor.torque": "gearbox.torque_in acoustics.torque",
    "motor.power": "inverter.power",
    "motor.temperature": "control.motor_temperature",
    "motor.heat": "jacket.heat",
    "inverter.current": "pack.current range.current ageing.current",
    "inverter.temperature": "control.inverter_temperature",
    "inverter.heat": "cold_plate.heat",
    "pack.voltage": "bms.voltage",
    "pack.soc": "range.soc ageing.soc",
    "pack.temperature": "bms.temperature ageing.temperature",
    "pack.heat": "cell_plate.cell_heat",
    "bms.derate": "motor.derate",
    "bms.chill": "chiller.on",
    "control.duty": "pump.duty battery_pump.duty dcdc.duty",
    "control.fan": "radiator.fan dcdc.fan",
    "pump.flow": "motor.flow " + " ".join(f"{unit}.flow" for unit in _COOLANT_CIRCUIT),
    "battery_pump.flow": "cell_plate.flow",
    "jacket.outlet_temperature": "control.coolant_temperature",
    "radiator.outlet_temperature": "inverter.coolant_temperature pump.coolant_temperature",
    "cell_plate.temperature": (
        "pack.plate_temperature chiller.plate_temperature battery_pump.coolant_temperature"
    ),
    "chiller.heat": "cell_plate.chiller_heat hvac.chiller_heat",
    "hvac.cooling": "cabin.cooling",
    "hvac.power": "dcdc.compressor_power",
    "cabin.temperature": "hvac.cabin_temperature",
    "rear_hvac.cooling": "rear_cabin.cooling",
    "rear_hvac.power": "dcdc.rear_compressor_power",
    "rear_cabin.temperature": "rear_hvac.cabin_temperature",
    "dcdc.current": "pack.auxiliary_current",
}


def vehicle(
    dice: Dice, kind: Kind, size: int, cells: str = "cells", extras: tuple[str, ...] = ()
) -> Scenario:
    """A vehicle of `size` units, or as near as its kind and `extras` (downstream models) allow."""
    names = _choose_units(dice, [*_ALWAYS, *(("driver", "body") if kind == "driver" else ()), *extras], size)
    parameters = _draw_parameters(dice)
    units = {}
    for name in names:
        model = cells if name == "pack" else _MODELS.get(name, name)
        units[name] = Unit(OWNERS[model], model, dict(parameters.get(name) or parameters.get(model, {})))
    return Scenario(f"{_COMMENTS[kind]}; {len(units)} units", units, wire(kind, names))


def _choose_units(dice: Dice, names: list[str], size: int) -> list[str]:
    for option in sorted(_OPTIONS, key=lambda option: _OPTIONS.index(option) + dice.uniform(0, 4)):
        if len(names) + len(option) <= size and _NEEDS.get(option[0], "pack") in names:
            names += option
    for option in _OPTIONS:  # those that were drawn before the unit that they need
        if len(names) + len(option) <= size and option[0] not in names and _NEEDS.get(option[0]) in names:
            names += option
    return names


def _draw_parameters(dice: Dice) -> dict[str, dict[str, float]]:
    """A warm day's drive. By unit, or else by model."""
    ambient, mass, speed = dice.between(298, 311), dice.between(1600, 2400), dice.between(14, 21)

    def above_ambient(low: float, high: float) -> float:
        return dice.between(ambient + low, ambient + high)

    outside = {"ambient": ambient}
    coolant = {"temperature0": above_ambient(1, 2.5)}
    pack = above_ambient(1, 4)
    return {
        "route": {
            "mean_speed": speed,
            "road_time": dice.between(25, 45),
            "traffic_time": dice.between(6, 9),
            "ripple_time": dice.between(2.4, 3.6),
            "mass": mass,
        },
        "weather": {"clear_sun": dice.between(400, 900), "cloud_time": dice.between(25, 90)},
        "driver": {"eagerness": dice.between(0.2, 0.3)},
        "body": {"mass": mass, "speed0": speed},
        "pack": {
            "soc0": dice.between(0.5, 0.95),
            "temperature0": pack,
            "serial_number": dice.randrange(1, 2**31),
        },
        "bms": {"chill_above": dice.between(pack + 0.05, pack + 0.2)},
        "control": {"fan_above": above_ambient(2.8, 3.4)},
        "cell_plate": {"temperature0": pack},
        "radiator": outside | coolant,
        "hvac": outside | {"set_point": dice.between(293, 297)},
        "cabin": outside | {"temperature0": above_ambient(3, 12)},
        "rear_cabin": outside | {"temperature0": above_ambient(3, 12)},
        **dict.fromkeys(("tyres", "brakes", "gearbox"), outside),
        **dict.fromkeys(("motor", "inverter", "jacket", "cold_plate", "hose"), coolant),
    }


def wire(kind: Kind, names: list[str]) -> list[Connection]:
    """Of a vehicle, or a part of one, that has these units."""
    speed, pedal = ("body.speed", "driver.pedal") if kind == "driver" else ("route.speed", "route.pedal")
    moving = ("driver", "motor", "gearbox", "tyres", "brakes", "radiator", "range", "acoustics")
    circuit = [name for name in _COOLANT_CIRCUIT if name in names]
    pairs = [(speed, f"{unit}.speed") for unit in moving]
    pairs += [(pedal, "motor.pedal"), (pedal, "brakes.pedal")]
    pairs += [(source, target) for source, targets in _WIRING.items() for target in targets.split()]
    hoses = list(pairwise([*circuit, *circuit[:1]]))
    pairs += [(f"{a}.outlet_temperature", f"{b}.inlet_temperature") for a, b in hoses]
    pairs += [(f"{a}.outlet_temperature", "motor.coolant_temperature") for a, b in hoses if b == "jacket"]
    if kind == "driver":
        pairs.append(("gearbox.torque_out" if "gearbox" in names else "motor.torque", "body.torque"))
        pairs += [("pack.voltage", "inverter.dc_voltage"), ("pack.voltage", "dcdc.dc_voltage")]
    return [Connection(*pair) for pair in pairs if all(end.partition(".")[0] in names for end in pair)]
