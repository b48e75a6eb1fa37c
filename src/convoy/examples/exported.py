"""The example `exported`: families of vehicles whose 16 models come from OpenModelica."""

from dataclasses import replace
from functools import partial
from typing import NamedTuple

from convoy.examples.drive_cycles import Route, cycle_text
from convoy.examples.layout import Connection, Dice, Example, Scenario, Unit
from convoy.examples.night import sized

COSTLY_EVERY = 5  # runs. It shares no factor with the number of families, so that each has its part of them.


class Family(NamedTuple):
    """Runs that share a design, which the seed draws, and a kind of road and weather."""

    name: str
    mass_kg: int
    drag_area: float
    route: Route
    ambient_c: tuple[int, int]
    is_held_out: bool = False  # nothing in Convoy is to be tuned on it, so that it can judge the tuning


FAMILIES = (
    Family("city", 1350, 0.6, Route((20, 55), 2, 2), (8, 26)),
    Family("touring", 1900, 0.55, Route((70, 130), 6, 3), (5, 28)),
    Family("nordic", 1800, 0.68, Route((30, 80), 3, 2, is_icy=True), (-15, 0)),
    Family("desert", 2200, 0.8, Route((40, 110), 4, 4), (33, 42)),
    Family("alpine", 1700, 0.65, Route((30, 80), 5, 9), (0, 20)),
    Family("van", 2500, 1.1, Route((15, 70), 2, 4), (0, 32), is_held_out=True),
    Family("coupe", 1600, 0.5, Route((50, 140), 4, 5), (18, 36), is_held_out=True),
    Family("taxi", 2000, 0.7, Route((20, 65), 2, 3, is_icy=True), (-8, 1), is_held_out=True),
)

MODELS = {
    "driver": ("pilotlab", "Driver"),
    "vcu": ("ampwise", "Vcu"),
    "inverter": ("driveline", "Inverter"),
    "motor": ("rotorwerk", "Motor"),
    "gearbox": ("driveline", "Gearbox"),
    "chassis": ("roadform", "Chassis"),
    "suspension": ("durasim", "Suspension"),
    "esc": ("aquaflux", "Esc"),
    "brakes": ("aquaflux", "Brakes"),
    "pack": ("voltcell", "Pack"),
    "bms": ("cellguard", "Bms"),
    "plate": ("thermaplate", "ColdPlate"),
    "radiator": ("finwerk", "Radiator"),
    "heat_pump": ("coldloop", "HeatPump"),
    "cabin": ("cabinetics", "Cabin"),
    "climate": ("aeroclima", "Climate"),
}

# A line has an output, and the inputs that it feeds. `#` stands for each wheel.
_FROM_OUTSIDE = """
    cycle.speed driver.target
    cycle.speed_ahead driver.target_ahead
    cycle.grade chassis.grade suspension.grade
    cycle.grip_left chassis.grip_left
    cycle.grip_right chassis.grip_right
    constants.sun cabin.sun
    constants.ambient chassis.ambient brakes.ambient gearbox.ambient plate.ambient radiator.ambient
    constants.ambient heat_pump.ambient cabin.ambient climate.ambient
"""
# Physical couplings, and sensors and actuators with wires of their own. These are exact.
_DIRECT = """
    driver.accelerator vcu.accelerator
    driver.brake esc.pedal
    inverter.d_current motor.d_current
    inverter.q_current motor.q_current
    inverter.dc_current pack.drive_current
    inverter.heat radiator.inverter_heat
    motor.torque gearbox.motor_torque
    motor.power inverter.motor_power
    motor.winding inverter.winding
    motor.heat radiator.motor_heat
    gearbox.axle_torque chassis.drive_torque
    gearbox.motor_speed motor.speed inverter.motor_speed
    gearbox.heat radiator.gearbox_heat
    chassis.speed driver.speed suspension.speed radiator.speed cabin.speed
    chassis.distance suspension.distance
    chassis.acceleration suspension.acceleration esc.acceleration
    chassis.axle_speed gearbox.axle_speed
    chassis.wheel_speed[#] esc.wheel_speed[#] brakes.wheel_speed[#]
    suspension.front_load chassis.front_load
    suspension.rear_load chassis.rear_load
    esc.pressure_request brakes.pressure_request
    esc.valve[#] brakes.valve[#]
    brakes.torque[#] chassis.brake_torque[#]
    pack.voltage inverter.dc_voltage heat_pump.dc_voltage
    pack.lowest_cell bms.lowest_cell
    pack.highest_cell bms.highest_cell
    pack.current bms.current
    pack.coldest bms.coldest
    pack.hottest bms.hottest
    pack.heat plate.pack_heat
    bms.contactor_closed pack.contactor_closed
    plate.inlet pack.plate_inlet
    plate.outlet pack.plate_outlet
    plate.coolant heat_pump.coolant climate.battery_coolant
    plate.coolant_flow heat_pump.coolant_flow
    radiator.at_inverter inverter.coolant
    radiator.at_motor motor.coolant gearbox.coolant climate.drive_coolant
    radiator.coolant_flow inverter.coolant_flow motor.coolant_flow
    radiator.air_flow heat_pump.air_flow
    heat_pump.cabin_heat cabin.heat
    heat_pump.battery_heat plate.conditioning
    heat_pump.current pack.climate_current
    heat_pump.evaporator climate.evaporator
    heat_pump.high_pressure climate.high_pressure
    cabin.air heat_pump.cabin climate.cabin
    climate.heats_cabin heat_pump.heats_cabin
    climate.chiller_open heat_pump.chiller_open
"""
# Bus signals, by their frames' periods in seconds. A floating-point one ends in its resolution.
_FRAMES = {
    0.01: """
        vcu.torque_request inverter.torque_request esc.torque_request 0.125
        vcu.regen_torque esc.regen_torque 0.125
        vcu.enable inverter.enable
        gearbox.motor_speed vcu.motor_speed 0.1
        esc.traction_limit vcu.traction_limit 0.5
        esc.regen_request vcu.regen_request 0.125
        esc.abs_active vcu.abs_active
        esc.counter vcu.esc_counter
    """,
    0.02: """
        esc.speed vcu.speed 0.01
        inverter.available_torque vcu.available_torque 0.5
    """,
    0.1: """
        bms.discharge_kw vcu.discharge_kw climate.discharge_kw
        bms.charge_kw vcu.charge_kw
        bms.contactor_closed vcu.contactor_closed
        bms.counter vcu.bms_counter
        bms.soc climate.soc 0.005
        bms.wants_cooling climate.wants_cooling
        bms.wants_heating climate.wants_heating
        vcu.mode climate.mode
        esc.speed climate.speed 0.25
        gearbox.oil climate.oil 1
        motor.winding climate.winding 1
        inverter.junction climate.junction 1
        heat_pump.power vcu.climate_power 20
        climate.compressor_percent heat_pump.compressor_percent
        climate.heater_on heat_pump.heater_on
        climate.blower_stage heat_pump.blower_stage cabin.blower_stage
        climate.fan_stage radiator.fan_stage
        climate.drive_pump_percent radiator.pump_percent
        climate.battery_pump_percent plate.pump_percent
    """,
}

_CHECKS = {
    "cells_in_range": {"signal": "pack.lowest_cell", "min": "3 V", "max": "4.2 V"},
    "pack_cool": {"signal": "pack.hottest", "max": "50 degC"},
    "winding_cool": {"signal": "motor.winding", "max": "170 degC"},
    "chips_cool": {"signal": "inverter.junction", "max": "150 degC"},
}
_SPEED_ERROR = {"signal": "chassis.speed", "minus": "cycle.speed"}
_ON_DRY_ROADS = {"follows": _SPEED_ERROR | {"min": "-5 km/h", "max": "5 km/h"}}
_FIGURES = {
    "speed_error": _SPEED_ERROR | {"take": "rms", "unit": "km/h"},
    "energy": {"signal": "pack.power", "take": "integral", "unit": "kWh"},
    "distance": {"signal": "chassis.distance", "take": "final", "unit": "km"},
    "soc_left": {"signal": "pack.soc", "take": "final", "unit": "%"},
    "hottest_disc": {"signal": "brakes.disc_temperature", "take": "max", "unit": "degC"},
    "cabin_at_end": {"signal": "cabin.air", "take": "final", "unit": "degC"},
    "ride": {"signal": "suspension.heave_acceleration", "take": "rms"},
}


def exported(runs: int, seed: int) -> Example:
    example = sized("exported", [_vehicle(seed, run) for run in range(runs)])
    for run in range(runs):
        example.tables[_cycle(run)] = partial(cycle_text, family_of(run).route, f"{seed}/{run}/cycle")
    names = tuple(model for _, model in example.models())
    return replace(example, is_modelica=True, unconfined=names)


def family_of(run: int) -> Family:
    return FAMILIES[run % len(FAMILIES)]


def _cycle(run: int) -> str:
    return f"cycle-{run:04}"


def _vehicle(seed: int, run: int) -> Scenario:
    family, dice = family_of(run), Dice.for_run(seed, run)
    ambient_c = round(dice.uniform(*family.ambient_c), 1)
    parameters = _parameters(family, Dice(f"{seed}/{family.name}"), dice, ambient_c)
    units = {name: Unit(*model, parameters.get(name, {})) for name, model in MODELS.items()}
    if is_costly := run % COSTLY_EVERY == COSTLY_EVERY - 1:
        units["pack"].model = "FinePack"
    sun = dice.randint(0, 400 + 12 * int(ambient_c))
    label = "held-out-" * family.is_held_out + family.name
    return Scenario(
        f"{label}: {ambient_c} degC" + ", ice" * family.route.is_icy + ", a costly pack" * is_costly,
        units,
        [
            *(replace(each, convert=True) for each in _connections(_FROM_OUTSIDE)),
            *_connections(_DIRECT),
            *(
                replace(each, period=period)
                for period, text in _FRAMES.items()
                for each in _connections(text)
            ),
        ],
        label=label,
        sections={
            "tables": {"cycle": {"file": f"../tables/{_cycle(run)}.csv"}},
            "constants": {"ambient": f"{ambient_c} degC", "sun": f"{sun} W/m2"},
            "checks": _CHECKS if family.route.is_icy else _CHECKS | _ON_DRY_ROADS,
            "figures": _FIGURES,
        },
    )


def _parameters(family: Family, design: Dice, trip: Dice, ambient_c: float) -> dict[str, dict[str, float]]:
    """`design` gives the same numbers for the whole family, and `trip` new ones for each run."""
    empty_kg = round(family.mass_kg * design.uniform(0.93, 1.07))
    ratio, peak_torque = design.between(8.2, 9.6), round(empty_kg * design.uniform(0.155, 0.18))
    occupants = trip.randint(1, 4)
    mass = empty_kg + 75 * occupants + trip.randint(0, 80)
    charge = {
        "capacity": 3600 * round(empty_kg * design.uniform(0.085, 0.11)),
        "soc0": trip.between(0.45, 0.92),
    }
    parameters: dict[str, dict[str, float]] = {
        "driver": {"gain": trip.between(0.2, 0.3), "reaction_time": trip.between(0.15, 0.25)},
        "vcu": {"peak_torque": peak_torque},
        "inverter": {
            "peak_torque": peak_torque,
            "peak_power": 1000 * round(peak_torque * design.uniform(0.4, 0.5)),
        },
        "motor": {"resistance": round(2.9 / peak_torque, 4)},
        "gearbox": {"ratio": ratio},
        "chassis": {
            "mass": mass,
            "drag_area": design.between(0.95 * family.drag_area, 1.05 * family.drag_area),
            "shaft_stiffness": 100 * design.randint(75, 110),
        },
        "suspension": {"mass": mass, "roughness": trip.between(0.001, 0.004)},
        "esc": {"ratio": ratio},
        "pack": charge | {"ageing": trip.between(0, 0.3)},
        "bms": charge,
        "radiator": {"face": design.between(0.25, 0.35)},
        "heat_pump": {"capacity": 100 * design.randint(60, 75)},
        "cabin": {"size": design.between(0.9, 1.15), "occupants": occupants},
        "climate": {"setpoint": 273.15 + trip.randint(20, 23)},
    }
    for unit in ("motor", "gearbox", "brakes", "pack", "plate", "radiator", "heat_pump", "cabin"):
        parameters.setdefault(unit, {})["temperature0"] = round(273.15 + ambient_c, 2)  # it stood outside
    return parameters


def _connections(text: str) -> list[Connection]:
    found = []
    for line in text.strip().splitlines():
        for wheel in "1234" if "#" in line else "-":
            source, *targets = line.replace("#", wheel).split()
            resolution = float(targets.pop()) if targets[-1][0].isdigit() else None
            found += [Connection(source, target, resolution=resolution) for target in targets]
    return found
