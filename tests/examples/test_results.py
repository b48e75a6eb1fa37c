"""What the examples compute, in the plain loop."""

import subprocess
import sys

import numpy as np
import pyarrow.parquet
import pytest

from convoy.examples.exact import Oscillator
from convoy.examples.layout import Dice
from convoy.examples.vehicle import vehicle
from convoy.examples.write import EXAMPLES, make, save, write
from convoy.scenario.read.file import load_all

PLAUSIBLE = {
    "pack.voltage": (320, 420),
    "pack.soc": (0.2, 1),
    "inverter.current": (-400, 400),
    "route.speed": (0, 45),
    "pump.flow": (0.05, 0.4),
}


def reference(scenarios, folder):
    """Each scenario's columns."""
    command = [sys.executable, "-m", "convoy", "reference", *scenarios, "-o", folder / "results"]
    subprocess.run(command, check=True)
    names = [scenario.name for scenario in load_all(scenarios)]
    tables = [pyarrow.parquet.read_table(folder / "results" / f"{name}.parquet") for name in names]
    return [{name: table[name].to_numpy() for name in table.column_names} for table in tables]


@pytest.mark.parametrize("name", sorted(EXAMPLES.keys() - {"exported"}))  # see test_exported.py
def test_every_example_is_accepted_and_runs(name, tmp_path):
    for result in reference(write(name, tmp_path, runs=2, steps=50), tmp_path):
        assert len(result["time"]) == 51
        assert all(np.isfinite(column).all() for column in result.values())


def test_exact_is_within_its_bound_of_the_closed_form_and_a_late_input_is_not(tmp_path):
    example = make("exact", runs=4)
    for connection in example.scenarios[-1].connections:
        connection.delay_steps = 2
    scenarios = save(example, tmp_path)
    worst_shares = []
    for path, result in zip(scenarios, reference(scenarios, tmp_path), strict=True):
        oscillator, steps = Oscillator.from_scenario(path), range(example.steps + 1)
        east, west = np.array([oscillator.answer(step) for step in steps]).T
        errors = np.hypot(result["east.x"] - east, result["west.x"] - west)
        worst_shares.append(max(errors / [oscillator.error_bound(step) for step in steps]))
    assert all(0.9 < share <= 1 for share in worst_shares[:-1])
    assert worst_shares[-1] > 2


@pytest.mark.parametrize("name", ["driver", "thermal", "delayed"])
def test_a_vehicle_stays_plausible_at_full_length_and_its_thermostats_switch(name, tmp_path):
    example = make(name)
    if name == "driver":
        example.scenarios = [vehicle(Dice.for_run(1, 0), "driver", size=25)]
    (result,) = reference(save(example, tmp_path), tmp_path)
    assert len(result["time"]) == 180_001
    for signal, column in result.items():
        low, high = (285, 400) if signal.endswith("temperature") else PLAUSIBLE.get(signal, (-1e6, 1e6))
        assert low < column.min() < column.max() < high, signal
    for switch in ("bms.chill", "control.fan"):
        assert np.count_nonzero(np.diff(result[switch])) >= 3, switch
    if name == "driver":
        assert np.abs(result["body.speed"] - result["route.speed"]).max() < 3


def test_each_kind_of_hard_vehicle_follows_its_route_and_does_what_makes_it_hard(tmp_path):
    example = make("hard", runs=8, steps=30_000)
    for scenario, result in zip(example.scenarios, reference(save(example, tmp_path), tmp_path), strict=True):
        for signal, (low, high) in PLAUSIBLE.items():
            assert signal not in result or low <= result[signal].min() < result[signal].max() < high, signal
        assert np.median(np.abs(result["body.speed"] - result["route.speed"])) < 1.5
        if scenario.units["route"].model == "commute":
            assert np.count_nonzero(result["body.speed"] == 0) > 300
            assert result["friction.force"].max() > 1000
        for signal in {"shifter.gear", "power_limit.allowed_kw", "pedal_sensor.counts"} & set(result):
            assert result[signal].dtype == np.int32
            assert np.count_nonzero(np.diff(result[signal])) > 10, signal
