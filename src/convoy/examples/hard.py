"""The examples whose loops are hard to guess: `hard`, and `costly`, whose packs are also slow."""

from dataclasses import replace

from convoy.examples.layout import Connection, Dice, Example, Scenario, Unit
from convoy.examples.night import SUPPLIERS, sized
from convoy.examples.vehicle import vehicle

HARD_RUNS = 400
COSTLY_RUNS = 60
MOST_UNITS = 25

# A vehicle's kind goes by its run's number, so that every seed has as many of each. It always has its
# kind's traits, and draws others by their shares.
KINDS = {
    "hops": (),
    "stops": ("stops",),
    "sag": ("stops", "sag"),
    "bus": ("stops", "bus"),
    "shaft": ("shaft",),
    "rough": ("stops", "rough"),
    "gears": ("stops", "gears"),
    "counts": ("stops", "counts"),
}
_SHARES = {"stops": 0.3, "sag": 0.15, "bus": 0.1, "shaft": 0.1, "gears": 0.1, "counts": 0.1}
_BUS_INPUTS = ("vcu.", "driver.speed", "current_control.demand", "current_control.gear", "friction.counts")

# A pack's model and substeps, by the run's number. docs/examples.md has what they cost.
_COSTLY_PACKS = (
    ("cells", 60), ("cells_heavy", 55), ("cells", 120), ("cells", 60), ("cells", 350),
    ("cells_heavy", 185), ("cells", 60), ("cells", 1170), ("cells", 185), ("cells_heavy", 55),
    ("cells", 600), ("cells", 120), ("cells", 60), ("cells_heavy", 185), ("cells", 185),
)  # fmt: skip


def hard(runs: int, seed: int) -> Example:
    return sized("hard", [hard_vehicle(seed, run) for run in range(runs)])


def costly(runs: int, seed: int) -> Example:
    """The night's fleet in proportion, but the packs' supplier has a third of a core for each run."""
    example = sized("costly", [hard_vehicle(seed, run) for run in range(runs)])
    for run, scenario in enumerate(example.scenarios):
        pack = scenario.units["pack"]
        pack.model, pack.parameters["substeps"] = _COSTLY_PACKS[run % len(_COSTLY_PACKS)]
    voltcell = SUPPLIERS["voltcell"]
    hosts = min(40, max(2, round(voltcell.hosts * runs / COSTLY_RUNS)))
    example.suppliers["voltcell"] = replace(voltcell, hosts=hosts)
    return example


def hard_vehicle(seed: int, run: int) -> Scenario:
    """One of the night's vehicles with a driver, whose wish crosses five companies to become speed."""
    dice = Dice.for_run(seed, run)
    kind = list(KINDS)[run % len(KINDS)]
    drawn = [trait for trait, share in _SHARES.items() if dice.random() < share]
    traits = list(dict.fromkeys([*KINDS[kind], *drawn]))
    units, wires = _drive_train(dice, traits)
    size = 9 + int(13 * dice.betavariate(1.5, 1.7))
    scenario = vehicle(dice, "driver", min(size, MOST_UNITS - len(units)))

    body, route = scenario.units["body"], scenario.units["route"]
    body.model = "chassis"
    if "shaft" in traits:
        units["shaft"].parameters["speed0"] = body.parameters["speed0"]
    if "stops" in traits:
        legs = {"leg_time": dice.between(7.5, 11), "town": dice.randrange(1, 2**31)}
        route.model, route.parameters = "commute", {"mean_speed": route.parameters["mean_speed"]} | legs
        scenario.units["driver"].parameters["eagerness"] = dice.between(0.4, 0.55)
    scenario.units |= units
    sources = {connection.target: connection.source for connection in scenario.connections} | wires
    period = dice.choice((2, 5, 5)) if "bus" in traits else None
    scenario.connections = [
        Connection(source, target, sample_steps=period if target.startswith(_BUS_INPUTS) else None)
        for target, source in sources.items()
    ]
    scenario.comment = f"{kind}: {', '.join(['long cycles', *traits])}; {len(scenario.units)} units"
    return scenario


def _drive_train(dice: Dice, traits: list[str]) -> tuple[dict[str, Unit], dict[str, str]]:
    """The units to add, and the source of each input that is new or rewired."""
    vcu = {"response_time": dice.between(0.06, 0.1)}
    units = {
        "vcu": Unit("ampwise", "vcu", vcu),
        "current_control": Unit("driveline", "current_control", {"response_time": dice.between(0.02, 0.03)}),
        "gearbox": Unit("aquaflux", "gearbox"),
        "friction": Unit("durasim", "friction_brakes", {"fill_time": dice.between(0.09, 0.15)}),
        "dc_link": Unit("cellguard", "dc_link", {"smoothing_time": dice.between(0.025, 0.04)}),
    }
    wires = {
        "vcu.pedal": "driver.pedal",
        "vcu.speed": "body.speed",
        "vcu.voltage": "pack.voltage",
        "current_control.demand": "vcu.demand",
        "current_control.dc_voltage": "pack.voltage",
        "motor.pedal": "current_control.share",
        "gearbox.torque_in": "motor.torque",
        "gearbox.speed": "body.speed",
        "body.torque": "gearbox.torque_out",
        "friction.pedal": "driver.pedal",
        "body.brake_force": "friction.force",
        "dc_link.inverter_current": "inverter.current",
        "pack.current": "dc_link.current",
    }
    if "sag" in traits:
        vcu["sag_cut"] = dice.between(0.007, 0.011)
    if "shaft" in traits:
        spring = {"frequency": dice.between(8.5, 12), "damping": dice.between(0.5, 0.7)}
        units["shaft"] = Unit("finwerk", "shaft", spring)
        wires |= {"shaft.torque_in": "gearbox.torque_out", "shaft.speed": "body.speed"}
        wires["body.torque"] = "shaft.torque_out"
    if "rough" in traits:
        vcu |= {"task_steps": 5, "speed_step": 0.01}
        jolts = {"roughness": dice.between(1200, 1800), "surface": dice.randrange(1, 2**31)}
        units["road"] = Unit("pilotlab", "road", jolts)
        wires["body.rolling_force"] = "road.rolling_force"
    if "gears" in traits:
        units["shifter"] = Unit("aquaflux", "shifter", {"gear_span": dice.between(7.5, 10)})
        wires |= {"shifter.speed": "body.speed", "shifter.pedal": "driver.pedal"}
        wires["current_control.gear"] = "shifter.gear"
    if "counts" in traits:
        units["power_limit"] = Unit("cellguard", "power_limit", {"memory_time": dice.between(8, 14)})
        units["pedal_sensor"] = Unit("pilotlab", "pedal_sensor")
        del wires["friction.pedal"]
        wires |= {
            "power_limit.voltage": "pack.voltage",
            "power_limit.current": "dc_link.current",
            "vcu.allowed_kw": "power_limit.allowed_kw",
            "pedal_sensor.pedal": "driver.pedal",
            "friction.counts": "pedal_sensor.counts",
        }
    return units, wires
