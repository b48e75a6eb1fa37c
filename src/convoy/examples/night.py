"""The examples made of vehicles: `night`, and `heavy`, `demo`, `driver`, `thermal` and `delayed`."""

import math
from dataclasses import replace

from convoy.examples.layout import FULL_STEPS, Dice, Example, Scenario, Supplier
from convoy.examples.vehicle import Kind, vehicle

NIGHT_RUNS = 400
STANDARD_UNITS = 16

# The full night's fleet: 195 hosts that offer 210 cores. Every run needs voltcell, which has 5 of them.
SUPPLIERS = {
    "voltcell": Supplier(hosts=5, round_trip_ms=60, cores=4),
    "cellguard": Supplier(10, 45),
    "driveline": Supplier(14, 35),
    "rotorwerk": Supplier(22, 50),
    "pilotlab": Supplier(10, 20),
    "roadform": Supplier(8, 25),
    "aquaflux": Supplier(9, 55),
    "finwerk": Supplier(26, 40),
    "thermaplate": Supplier(14, 30),
    "coldloop": Supplier(12, 70),
    "aeroclima": Supplier(40, 65),
    "cabinetics": Supplier(8, 80),
    "ampwise": Supplier(7, 50),
    "durasim": Supplier(10, 75),
}

# The demo's four suppliers, and whose models each takes over.
_DEMO_SUPPLIERS = {
    "voltcell": (Supplier(2, 16), ("voltcell", "cellguard")),
    "driveline": (Supplier(2, 12), ("driveline", "rotorwerk", "ampwise")),
    "pilotlab": (Supplier(2, 8), ("pilotlab", "roadform", "durasim")),
    "coldloop": (
        Supplier(2, 10),
        ("coldloop", "aquaflux", "finwerk", "thermaplate", "aeroclima", "cabinetics"),
    ),
}


def night(runs: int, seed: int) -> Example:
    return sized("night", [_night_vehicle(seed, run) for run in range(runs)])


def heavy(runs: int, seed: int) -> Example:
    example = sized("heavy", [_night_vehicle(seed, run) for run in range(runs)])
    for scenario in example.scenarios:
        scenario.units["pack"].model = "cells_heavy"
    hosts = max(2, math.ceil(runs / 4))  # four packs a host
    example.suppliers["voltcell"] = replace(SUPPLIERS["voltcell"], hosts=hosts, link_mbit_s=200)
    return example


def demo(runs: int, seed: int) -> Example:
    heirs = {owner: heir for heir, (_, owners) in _DEMO_SUPPLIERS.items() for owner in owners}
    scenarios = [vehicle(Dice.for_run(seed, run), _kind(run), size=11 + run % 4) for run in range(runs)]
    for scenario in scenarios:
        for unit in scenario.units.values():
            unit.supplier = heirs[unit.supplier]
    return Example("demo", {name: entry[0] for name, entry in _DEMO_SUPPLIERS.items()}, scenarios, steps=500)


def standard(kind: Kind, runs: int, seed: int) -> Example:
    """Vehicles of one kind and 16 units, with every supplier 60 ms away: the measure of one run's speed."""
    example = sized(kind, [vehicle(Dice.for_run(seed, run), kind, STANDARD_UNITS) for run in range(runs)])
    example.suppliers = {name: replace(s, round_trip_ms=60) for name, s in example.suppliers.items()}
    return example


def delayed(runs: int, seed: int) -> Example:
    """Thermal vehicles in which every signal of a loop crosses between suppliers by hose, duct or bus."""
    scenarios = []
    for run in range(runs):
        dice = Dice.for_run(seed, run)
        scenario = vehicle(dice, "thermal", STANDARD_UNITS)
        scenario.comment = "delayed: thermal loops, closed through hoses with delays and buses with periods"
        units = scenario.units
        for part, whole in (("jacket", "motor"), ("cold_plate", "inverter"), ("cell_plate", "pack")):
            if part in units:  # heat crosses into a plate at once, so each comes with what it cools
                units[part].supplier = units[whole].supplier
        for connection in scenario.connections:
            source, signal = connection.source.split(".")
            target = connection.target.partition(".")[0]
            if source in ("route", "weather") or units[source].supplier == units[target].supplier:
                continue
            if signal in ("outlet_temperature", "cooling") or source in ("cell_plate", "chiller"):
                connection.delay_steps = dice.randrange(150, 400)
            else:
                connection.delay_steps, connection.sample_steps = 100, dice.choice((10, 50, 100))
        scenarios.append(scenario)
    return sized("delayed", scenarios)


def _kind(run: int) -> Kind:
    return "thermal" if run % 2 else "driver"


def _night_vehicle(seed: int, run: int) -> Scenario:
    # The costly models go by the run's number, so that every seed has as many, evenly in both kinds.
    cells = "cells_fine" if run % 20 in (4, 15) else "cells"
    extras = ("ageing",) if run % 20 in (9, 12) else ("acoustics",) if run % 40 in (17, 38) else ()
    dice = Dice.for_run(seed, run)
    return vehicle(dice, _kind(run), 8 + int(18 * dice.betavariate(1.5, 1.7)), cells, extras)


def sized(name: str, scenarios: list[Scenario]) -> Example:
    """Gives the scenarios the night's fleet, in proportion to their number."""
    share = len(scenarios) / NIGHT_RUNS
    suppliers = {
        supplier: replace(full, hosts=min(40, max(2, math.ceil(full.hosts * share))))
        for supplier, full in SUPPLIERS.items()
    }
    return Example(name, suppliers, scenarios, FULL_STEPS, brokers=min(32, max(3, round(12 * share))))
