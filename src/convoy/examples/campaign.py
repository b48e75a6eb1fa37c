"""`campaign`: Monte Carlo studies of parts of a vehicle, each a sweep that draws its short runs."""

import math
from dataclasses import replace
from typing import Any, NamedTuple

from convoy.examples import night
from convoy.examples.layout import Example, Scenario, Unit
from convoy.examples.vehicle import OWNERS, Kind, wire

CAMPAIGN_RUNS = 100_000
_STEPS = 2000
_PACK_SUBSTEPS = 220  # which make a run's step about 0.2 ms


class _Study(NamedTuple):
    """One of the campaign's files."""

    share: float  # of the runs
    kind: Kind
    method: str
    units: str  # beside those that all have


_ALWAYS = "route motor inverter pack"
_STUDIES = {
    "derating": _Study(0.55, "thermal", "sobol", "bms"),
    "range": _Study(0.25, "driver", "random", "driver body"),
    "chiller": _Study(0.15, "thermal", "sobol", "bms cell_plate chiller"),
    "cooling": _Study(0.05, "thermal", "random", "jacket radiator control pump"),
}
# The full campaign's hosts, of 4 cores each. Every run needs the first four, and voltcell most.
_HOSTS = {
    "voltcell": 23, "pilotlab": 4, "rotorwerk": 5, "driveline": 6, "cellguard": 4, "roadform": 1,
    "thermaplate": 2, "coldloop": 2, "finwerk": 1, "ampwise": 1, "aquaflux": 1,
}  # fmt: skip
_DRAWS: dict[str, dict[str, Any]] = {
    "route.mean_speed": {"distribution": "triangular", "min": 40, "mode": 58, "max": 80, "unit": "km/h"},
    "route.mass": {"distribution": "normal", "mean": 1900, "sd": 180, "min": 1500, "max": 2500},
    "pack.soc0": {"distribution": "uniform", "min": 0.3, "max": 0.95},
    "pack.temperature0": {"distribution": "normal", "mean": 307, "sd": 4, "min": 290, "max": 325},
    "pack.serial_number": {"distribution": "integer", "min": 1, "max": 2**31 - 1},
    "driver.eagerness": {"distribution": "log-normal", "mean": 0.25, "sd": 0.03},
    "cell_plate.temperature0": {"distribution": "uniform", "min": 300, "max": 310},
    "radiator.ambient": {"distribution": "uniform", "min": 293, "max": 313},
}
_RULES = {
    "checks": {"cool": {"signal": "pack.temperature", "max": "55 degC"}},
    "figures": {
        "energy": {"signal": "motor.power", "take": "integral", "unit": "kWh"},
        "lowest_voltage": {"signal": "pack.voltage", "take": "min"},
    },
}


def campaign(runs: int, seed: int) -> Example:
    counts = [int(study.share * runs) for study in _STUDIES.values()]
    counts[0] += runs - sum(counts)
    scenarios = []
    for number, ((label, study), count) in enumerate(zip(_STUDIES.items(), counts, strict=True)):
        names = f"{_ALWAYS} {study.units}".split()
        units = {
            name: Unit(OWNERS[model], model) for name in names for model in [name.replace("pack", "cells")]
        }
        units["pack"].parameters["substeps"] = _PACK_SUBSTEPS
        draw = {key: each for key, each in _DRAWS.items() if key.partition(".")[0] in units}
        own_seed = (seed * len(_STUDIES) + number) % (1 << 63)
        sample = {"method": study.method, "count": count, "seed": own_seed, "draw": draw}
        sections = _RULES | {"sweep": {"sample": sample}}
        comment = f"{label}: {count:,} runs of {len(units)} units"
        if count:
            scenarios.append(
                Scenario(comment, units, wire(study.kind, names), label=label, sections=sections)
            )
    share = runs / CAMPAIGN_RUNS
    suppliers = {
        name: replace(night.SUPPLIERS[name], hosts=math.ceil(hosts * share), cores=4 if share > 0.1 else 1)
        for name, hosts in _HOSTS.items()
    }
    return Example("campaign", suppliers, scenarios, _STEPS, brokers=max(3, round(56 * share)))
